package api

import (
	"meshdb/internal/history/scopeadmin"
	"meshdb/internal/sync/peer"
)

// UpgradeStatus is the response of GET /upgrade.
type UpgradeStatus = peer.UpgradeStatus

// UpdatedSharedTables is the response of GET /upgrade/shared-tables.
type UpdatedSharedTables struct {
	Tables []scopeadmin.UpdatedTable `json:"updated_shared_tables"`
}

// FinalizationRequest is the body of POST /upgrade/finalize.
type FinalizationRequest struct {
	// IsForced finalizes although servers are outdated.
	IsForced bool `json:"force,omitzero"`
}

// Finalization is the response of POST /upgrade/finalize.
type Finalization = peer.Finalization

func (s *Server) getUpgradeStatus(*call) (UpgradeStatus, error) {
	return s.node.Network.GetUpgradeStatus()
}

func (s *Server) listUpdatedSharedTables(c *call) (UpdatedSharedTables, error) {
	tables, err := scopeadmin.ListUpdatedSharedTables(c.getContext(), s.node.Store, s.node.Engine.GetScopeAuthority())
	return UpdatedSharedTables{tables}, err
}

func (s *Server) finalizeUpgrade(c *call, request FinalizationRequest) (Finalization, error) {
	return s.node.Network.FinalizeUpgrade(c.getContext(), c.getAuthor(), request.IsForced)
}
