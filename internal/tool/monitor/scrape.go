// Package monitor summarizes the metrics of a whole network over an interval: CPU and memory by
// role, the time of each pipeline stage, and the rate of each counter.
package monitor

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/tool/devnet"
)

const (
	scrapeTimeout     = 5 * time.Second
	scrapeConcurrency = 64
)

// sample is the metrics of one node at one time. Keys are a name with its label values.
type sample struct {
	nodeName         string
	time             time.Time
	counters, gauges map[string]float64
	// stages holds remint_stage_seconds by stage.
	stages map[string]*dto.Histogram
}

func newSample(now time.Time) *sample {
	return &sample{time: now, counters: map[string]float64{}, gauges: map[string]float64{}, stages: map[string]*dto.Histogram{}}
}

// scrapeNodes returns the sample of each node, or nil for one that does not answer.
func scrapeNodes(ctx context.Context, nodes []devnet.NodeEntry) []*sample {
	samples := make([]*sample, len(nodes))
	var group errgroup.Group
	group.SetLimit(scrapeConcurrency)
	for index, node := range nodes {
		group.Go(func() (err error) {
			if samples[index], err = scrapeNode(ctx, node.Monitor+"/metrics"); err == nil {
				samples[index].nodeName = node.Name
			}
			return err
		})
	}
	_ = group.Wait() // The report counts the nodes that are down.
	return samples
}

func scrapeNode(ctx context.Context, url string) (*sample, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept", string(expfmt.NewFormat(expfmt.TypeProtoDelim)))
	response, err := devnet.MonitorClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	result := newSample(time.Now())
	decoder := expfmt.NewDecoder(response.Body, expfmt.ResponseFormat(response.Header))
	for family := new(dto.MetricFamily); decoder.Decode(family) == nil; family = new(dto.MetricFamily) {
		result.addFamily(family)
	}
	if _, found := result.counters[cpuMetric]; !found {
		return nil, fmt.Errorf("%s has no %s", url, cpuMetric)
	}
	return result, nil
}

func (s *sample) addFamily(family *dto.MetricFamily) {
	for _, metric := range family.GetMetric() {
		parts := []string{family.GetName()}
		for _, label := range metric.GetLabel() {
			parts = append(parts, label.GetValue())
		}
		switch key := strings.Join(parts, " "); {
		case metric.Counter != nil:
			s.counters[key] = metric.GetCounter().GetValue()
		case metric.Gauge != nil:
			s.gauges[key] = metric.GetGauge().GetValue()
		case family.GetName() == "remint_stage_seconds":
			s.stages[strings.Join(parts[1:], " ")] = metric.GetHistogram()
		}
	}
}

// ReadGauge returns the value of the gauge of node with name, which has no labels.
func ReadGauge(ctx context.Context, node devnet.NodeEntry, name string) (value float64, found bool, err error) {
	scraped, err := scrapeNode(ctx, node.Monitor+"/metrics")
	if err != nil {
		return 0, false, err
	}
	value, found = scraped.gauges[name]
	return value, found, nil
}
