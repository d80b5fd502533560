package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/recovery/repair"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/valuestore"
)

// repairReportFileName holds the report of a repair from before its first replacement until the operator has seen it.
const repairReportFileName = "repair-report.json"

// RepairReport describes the repair of a node, and of each of its damaged branches.
type RepairReport struct {
	repair.Report
	Branches map[string]repair.Report `json:"branches"`
	// LostValues has the lazy values that no server had confirmed, and whose files are damaged or absent.
	LostValues []valuestore.Key `json:"lost_values,omitempty"`
}

func (r *RepairReport) hasProblems() bool { return len(r.Problems) > 0 || len(r.Branches) > 0 }

func (r *RepairReport) save(fileSystem vfs.FS, directory string) error {
	encoded, _ := json.Marshal(r) // cannot fail
	return atomicfile.Replace(fileSystem, filepath.Join(directory, repairReportFileName), encoded)
}

// loadRepairReport returns the replacements that an interrupted repair has made.
func loadRepairReport(fileSystem vfs.FS, directory string) (RepairReport, error) {
	report, path := RepairReport{Report: repair.NewReport(), Branches: map[string]repair.Report{}}, filepath.Join(directory, repairReportFileName)
	encoded, err := atomicfile.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return report, nil
	} else if err != nil {
		return report, err
	} else if err := json.Unmarshal(encoded, &report); err != nil {
		return report, fmt.Errorf("%s, the report of an interrupted repair, is malformed; read it, delete it and run the repair again: %w", path, err)
	}
	// The path can be relative, and the data directory can have moved.
	isUninstalled := func(part repair.Report) bool {
		parent, name := filepath.Split(part.KeptDirectory)
		_, err := fileSystem.Stat(filepath.Join(directory, keptDirectoryName, filepath.Base(parent), name))
		return part.KeptDirectory != "" && errors.Is(err, fs.ErrNotExist)
	}
	if isUninstalled(report.Report) {
		report.Report = repair.NewReport()
	}
	maps.DeleteFunc(report.Branches, func(_ string, part repair.Report) bool { return isUninstalled(part) })
	return report, nil
}

func removeRepairReport(directory string) error {
	path := filepath.Join(directory, repairReportFileName)
	return errors.Join(atomicfile.OperatingSystem.RemoveAll(path), atomicfile.SyncParent(path))
}

// listRepairFindings returns a finding if a repair was interrupted before it showed its report.
func listRepairFindings(directory string) []damage.Finding {
	info, err := os.Stat(filepath.Join(directory, repairReportFileName))
	if err != nil {
		return nil
	}
	return []damage.Finding{{
		File: repairReportFileName, Problem: "a repair was interrupted before it reported its result", Effect: damage.EffectUnverified, Time: info.ModTime().UTC(),
	}}
}
