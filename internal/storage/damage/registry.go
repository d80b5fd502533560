package damage

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/model/causal"
)

const registryFileName = "damage.json"

// ErrDamaged reports that a file does not hold what was written to it.
var ErrDamaged = errors.New("a storage file is damaged")

// Effect says what damage does to a database.
type Effect string

// The effects of damage.
const (
	// EffectReadsFail means that a read of the damaged part fails, and that all others are right.
	EffectReadsFail Effect = "reads_fail"
	// EffectUnverified means that the database works, but has not been verified since its damage was corrected or removed.
	EffectUnverified Effect = "unverified"
	// EffectRolledBack means that the database is at an earlier, consistent state.
	EffectRolledBack Effect = "rolled_back"
	// EffectUnreadable means that the database cannot be opened. It is found again by each attempt, and not stored.
	EffectUnreadable Effect = "unreadable"
)

// Finding describes the damage of one file. It holds no row values.
type Finding struct {
	File    string    `json:"file"`
	Problem string    `json:"problem"`
	Effect  Effect    `json:"effect"`
	Time    time.Time `json:"time"`
	// LastCommit is set for a damaged write-ahead log: the last commit that this node had written.
	LastCommit causal.Dot `json:"last_commit,omitzero"`
	// CommitCount is set with it, unless it is unknown: the number of commits of all nodes that the database had held.
	CommitCount uint64 `json:"commit_count,omitzero"`
	// LocalWriteCount is likewise the number of writes to node-local tables.
	LocalWriteCount uint64 `json:"local_write_count,omitzero"`
}

func (f Finding) Error() string {
	return fmt.Sprintf("%v: %s: %s; stop the node and run `meshdb repair`", ErrDamaged, f.File, f.Problem)
}

// Unwrap returns ErrDamaged.
func (Finding) Unwrap() error { return ErrDamaged }

// ReadFindings returns the findings that a Registry has stored in the directory.
func (d Directory) ReadFindings() (findings []Finding, err error) {
	encoded, err := d.readFile(registryFileName)
	if err == nil && encoded != nil && json.Unmarshal(encoded, &findings) != nil {
		findings = []Finding{{File: registryFileName, Problem: "the record of earlier damage is malformed", Effect: EffectRolledBack}}
	}
	return findings, err
}

// Registry is the durable list of a database's damaged files. It is safe for concurrent use.
type Registry struct {
	directory   Directory
	logger      *slog.Logger
	repairCount atomic.Int64
	// Readers of findings do not take writeMutex, so a stalled disk does not block them.
	findings   atomic.Pointer[[]Finding]
	writeMutex sync.Mutex
}

// OpenRegistry reads the findings in directory, which need not exist.
func OpenRegistry(directory Directory, logger *slog.Logger) (*Registry, error) {
	findings, err := directory.ReadFindings()
	registry := &Registry{directory: directory, logger: logger}
	registry.findings.Store(&findings)
	return registry, err
}

// ListFindings returns the findings, which the caller must not modify.
func (r *Registry) ListFindings() []Finding { return *r.findings.Load() }

// Find returns the first finding with effect.
func (r *Registry) Find(effect Effect) (Finding, bool) {
	for _, finding := range r.ListFindings() {
		if finding.Effect == effect {
			return finding, true
		}
	}
	return Finding{}, false
}

// Record adds or replaces the finding of a file. It is listed even if it cannot be stored.
func (r *Registry) Record(finding Finding) error {
	if slices.ContainsFunc(r.ListFindings(), func(known Finding) bool { return known.File == finding.File && known.Problem == finding.Problem }) {
		return nil
	}
	finding.Time = time.Now().UTC().Truncate(time.Second)
	r.logger.Error("a storage file is damaged; stop the node and run `meshdb repair`",
		"path", r.directory.GetPath(finding.File), "problem", finding.Problem, "effect", finding.Effect)
	return r.replace(finding.File, finding)
}

// Resolve records that a file was repaired without loss, and removes its finding.
func (r *Registry) Resolve(file, action string) error {
	r.repairCount.Add(1)
	r.logger.Warn("repaired a damaged storage file without loss", "path", r.directory.GetPath(file), "action", action)
	return r.Remove(file)
}

// Remove removes the finding of a file.
func (r *Registry) Remove(file string) error { return r.replace(file) }

// GetRepairCount returns the number of calls of Resolve.
func (r *Registry) GetRepairCount() int64 { return r.repairCount.Load() }

func (r *Registry) replace(file string, replacements ...Finding) error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	findings := slices.DeleteFunc(slices.Clone(r.ListFindings()), func(known Finding) bool { return known.File == file })
	findings = append(findings, replacements...)
	r.findings.Store(&findings)
	if len(findings) == 0 {
		err := ignoreMissing(r.directory.FileSystem.Remove(r.directory.GetPath(registryFileName)))
		return errors.Join(err, atomicfile.SyncDirectory(r.directory.FileSystem, r.directory.Path))
	}
	encoded, err := json.MarshalIndent(findings, "", "  ")
	if err != nil {
		return err
	}
	return r.directory.writeFile(registryFileName, encoded)
}
