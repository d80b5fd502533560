package api

import (
	"errors"
	"path/filepath"
	"time"

	"meshdb/internal/app/node"
	"meshdb/internal/base/terminal"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/valuesync"
)

// Status is the response of GET /status.
type Status struct {
	node.Status
	// Verification is set while POST /verify runs.
	Verification *Progress `json:"verification,omitempty"`
}

// Progress counts the rows of a long request.
type Progress struct {
	DoneRowCount  int64 `json:"done_row_count"`
	TotalRowCount int64 `json:"total_row_count"`
}

// Digest is the response of GET /digest.
type Digest = node.Digest

// CollectionRequest is the body of POST /gc. OlderThan defaults to the node's retention period.
type CollectionRequest struct {
	OlderThan *node.Duration `json:"older_than"`
	// EvictsValues makes a laptop drop the lazy values that two servers hold.
	EvictsValues bool `json:"evict_values,omitzero"`
}

// CollectionResult is the response of POST /gc.
type CollectionResult struct {
	store.CollectionResult
	Eviction valuesync.Eviction `json:"eviction,omitzero"`
}

// VerifyResult is the response of POST /verify.
type VerifyResult struct {
	store.VerifyReport
	// DamagedValues has the lazy values whose files failed this check, and MissingValues those that a server's tables and conflicts then show, and that it lacks.
	DamagedValues valuestore.Totals `json:"damaged_values,omitzero"`
	MissingValues valuestore.Totals `json:"missing_values,omitzero"`
	// LostValues has those of MissingValues that the server once held. The others have yet to arrive, which is no problem.
	LostValues valuestore.Totals `json:"lost_values,omitzero"`
}

// ListValueProblems returns the last of Problems: those that a sync can end, and a repair cannot.
func (r VerifyResult) ListValueProblems() (problems []string) {
	if count := r.DamagedValues.Count; count > 0 {
		problems = append(problems, "damaged, and to be fetched again from another node: "+terminal.FormatCount(count, "lazy value"))
	}
	if count := r.LostValues.Count; count > 0 {
		problems = append(problems, "this server lacks "+terminal.FormatCount(count, "lazy value")+" that it once held; see mesh_missing_values")
	}
	return problems
}

// Backup is the body of POST /backup. Directory is an absolute path on the node's machine.
type Backup struct {
	Directory string `json:"directory"`
	node.BackupValues
}

// BackupResult is the response of POST /backup.
type BackupResult struct {
	Backup
	IsEncrypted bool `json:"encrypted"`
}

// requireStore guards a request that does not need a ready node, but does need its data.
func (s *Server) requireStore(handle handler) handler {
	return func(c *call) error {
		if err := s.node.CheckStoreOpen(); err != nil {
			return err
		}
		return handle(c)
	}
}

func (s *Server) checkHealth(*call) (map[string]string, error) {
	return map[string]string{"status": "ready"}, s.node.CheckHealth()
}

func (s *Server) getStatus(*call) (Status, error) {
	return Status{Status: s.node.GetStatus(), Verification: s.verification.Load()}, nil
}

func (s *Server) computeDigest(c *call) (Digest, error) {
	return s.node.ComputeScopeDigest(c.getContext(), c.readParameters().getText("scope"))
}

func (s *Server) collectGarbage(c *call, request CollectionRequest) (result CollectionResult, _ error) {
	olderThan, err := s.node.GetRetention()
	if err != nil {
		return result, err
	}
	if request.OlderThan != nil {
		olderThan = *request.OlderThan
	}
	if olderThan < 0 {
		return result, classInvalidInput.newError("older_than %s is negative", olderThan)
	}
	if request.EvictsValues {
		if result.Eviction, err = s.node.Network.EvictValues(c.getContext()); err != nil {
			return result, classifyValueError(err)
		}
	}
	result.CollectionResult, err = s.node.Store.CollectGarbage(c.getContext(), time.Duration(olderThan))
	return result, err
}

func (s *Server) verifyStore(c *call) (VerifyResult, error) {
	problems := []string{}
	if err := s.node.CheckFiles(c.getContext()); kv.IsResourceError(err) && !kv.IsDamage(err) {
		return VerifyResult{}, err
	} else if err != nil {
		problems = append(problems, "checking the files: "+err.Error())
	}
	values, verifyErr := s.node.Network.GetValues().Verify(c.getContext())
	missing, lost, err := s.node.Network.GetValues().CountMissingShown(c.getContext())
	if err = errors.Join(verifyErr, err); err != nil {
		problems = append(problems, "checking the lazy values: "+err.Error())
	}
	for _, finding := range s.node.GetDiskStatus().Damage {
		problems = append(problems, finding.File+": "+finding.Problem)
	}
	view := s.node.Store.AcquireView()
	defer view.Release()
	defer s.verification.Store(nil)
	report, err := view.Verify(c.getContext(), func(doneRowCount, totalRowCount int64) {
		s.verification.Store(&Progress{DoneRowCount: doneRowCount, TotalRowCount: totalRowCount})
	})
	result := VerifyResult{report, values.Damaged, missing, lost}
	result.Problems = append(append(problems, report.Problems...), result.ListValueProblems()...)
	return result, err
}

func (s *Server) writeBackup(c *call, request Backup) (BackupResult, error) {
	if !filepath.IsAbs(request.Directory) {
		return BackupResult{}, classInvalidInput.newError("directory %q is not an absolute path", request.Directory)
	}
	result, err := BackupResult{request, s.node.GetStatus().IsEncrypted}, s.node.Backup(c.getContext(), request.Directory)
	if err == nil {
		result.BackupValues, err = s.node.DescribeBackupValues(c.getContext(), request.Directory)
	}
	return result, err
}
