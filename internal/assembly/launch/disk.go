package launch

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/fileio"
)

var (
	storeBytesMetric     = prometheus.NewDesc("remint_store_bytes", "Size of the files of a store.", []string{"store"}, nil)
	availableBytesMetric = prometheus.NewDesc("remint_disk_available_bytes", "Free space on the file system of the data directory.", nil, nil)
	totalBytesMetric     = prometheus.NewDesc("remint_disk_size_bytes", "Size of the file system of the data directory.", nil, nil)
)

// diskCollector measures the data directory of that path at each scrape. It omits what it cannot read,
// because stores delete files at any time and the directory does not exist before the first start.
type diskCollector string

// Describe implements prometheus.Collector.
func (diskCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- storeBytesMetric
	descriptions <- availableBytesMetric
	descriptions <- totalBytesMetric
}

// Collect implements prometheus.Collector.
func (d diskCollector) Collect(metrics chan<- prometheus.Metric) {
	if usage, err := vfs.Default.GetDiskUsage(string(d)); err == nil {
		metrics <- prometheus.MustNewConstMetric(availableBytesMetric, prometheus.GaugeValue, float64(usage.AvailBytes))
		metrics <- prometheus.MustNewConstMetric(totalBytesMetric, prometheus.GaugeValue, float64(usage.TotalBytes))
	}
	entries, _ := os.ReadDir(string(d))
	for _, entry := range entries {
		path := filepath.Join(string(d), entry.Name())
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			byteCount := sumFileSizes(path)
			metrics <- prometheus.MustNewConstMetric(storeBytesMetric, prometheus.GaugeValue, float64(byteCount), strings.ToValidUTF8(entry.Name(), "?"))
		}
	}
}

func sumFileSizes(directory string) (byteCount int64) {
	_ = fileio.WalkFiles(directory, func(path string, _ error) error {
		if info, err := os.Stat(path); err == nil && !info.IsDir() {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}
