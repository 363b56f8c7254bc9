package devnet

import (
	"path/filepath"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/topology"
)

const emulatedSitesName = "emulated-sites.json"

// writeEmulatedSites writes a copy of sites to the network's directory, with the gateways spread evenly and
// each worker in its executor's site. It returns the path of the copy.
func (m *Manifest) writeEmulatedSites(directory string, sites topology.Topology) (string, error) {
	sites.Placements = nil
	for index, id := range m.ListIDs() {
		if !id.Role.HasState() {
			continue
		}
		loaded, err := nodedir.Load(GetNodePath(directory, m.Nodes[index].Name))
		if err != nil {
			return "", err
		}
		placed := loaded.Config.Partners
		if id.Role == peer.Gateway {
			placed = []nodedir.Partner{{NodeKey: loaded.Identity.NodeKey.Public()}}
		}
		for _, node := range placed {
			placement := topology.Placement{NodeKey: node.NodeKey, Site: sites.GetSite(id.Index)}
			sites.Placements = append(sites.Placements, placement)
		}
	}
	path := filepath.Join(directory, emulatedSitesName)
	return path, fileio.WriteJSON(path, sites, 0o644)
}
