package outage

import "github.com/prometheus/client_golang/prometheus"

var (
	stalledDescription = prometheus.NewDesc("remint_stalled",
		"1 while a stage of the pipeline makes no progress and waits for a role.", []string{"stage", "awaited_role"}, nil)
	missingDescription = prometheus.NewDesc("remint_missing_node",
		"1 for each missing node for which a stalled stage waits.", []string{"stage", "peer", "address", "operator", "contact"}, nil)
	absentDescription = prometheus.NewDesc("remint_absent_node",
		"1 for each member that is down or does not do its work, on consensus nodes and gateways.",
		[]string{"peer", "address", "operator", "contact"}, nil)
)

// Describe implements prometheus.Collector.
func (m *Monitor) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- stalledDescription
	descriptions <- missingDescription
	descriptions <- absentDescription
}

// Collect implements prometheus.Collector.
func (m *Monitor) Collect(metrics chan<- prometheus.Metric) {
	values := map[stallCause]float64{}
	for _, stall := range m.published.Load().stalls {
		values[stallCause{stall.Stage, stall.Role}] = 1
		for _, node := range stall.Missing {
			metrics <- prometheus.MustNewConstMetric(missingDescription, prometheus.GaugeValue, 1, stall.Stage, node.Node, node.Address, node.Operator, node.Contact)
		}
	}
	for _, node := range m.listReportedAbsences() {
		metrics <- prometheus.MustNewConstMetric(absentDescription, prometheus.GaugeValue, 1, node.Node, node.Address,
			node.Operator, node.Contact)
	}
	for _, cause := range allCauses {
		metrics <- prometheus.MustNewConstMetric(stalledDescription, prometheus.GaugeValue, values[cause], cause.Stage, cause.Role.String())
	}
}
