//go:build linux

package postgrestest

// RevertIndexSchema gives the index of a stopped indexer schema version 1, and keeps its rows.
func (s *Server) RevertIndexSchema() {
	s.Query("ALTER TABLE progress DROP unchecked_heights")
	s.Query("ALTER TABLE webhooks DROP start_height, DROP late_heights, DROP late_height, DROP late_position")
	s.Query("DROP TABLE chained_results")
	s.Query("UPDATE progress SET schema_version = 1")
}
