package node

import (
	"context"
	"fmt"
	"path/filepath"

	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/valuestore"
)

// BackupValues describes the lazy values of a backup.
type BackupValues struct {
	// Missing has those that the tables and conflicts show, and the node did not hold.
	Missing valuestore.Totals `json:"missing_values,omitzero"`
}

// DescribeBackupValues returns the totals of the lazy values of a backup that has just been written to destination.
func (n *Node) DescribeBackupValues(ctx context.Context, destination string) (values BackupValues, err error) {
	values.Missing, err = n.Network.GetValues().CountLacking(ctx, valuestore.Open(n.getValueOptions(destination)))
	return values, err
}

func (n *Node) getValueOptions(directory string) valuestore.Options {
	return valuestore.Options{FileSystem: n.fileSystem, Directory: filepath.Join(directory, valuestore.DirectoryName)}
}

// copyValues follows the copy of the stores. Removals have been suspended since before that.
func (n *Node) copyValues(ctx context.Context, destination string) error {
	result, err := n.Store.GetValues().CopyTo(ctx, n.getValueOptions(destination))
	if findings := n.listValueFindings(); err == nil && len(findings) > 0 {
		return findings[0]
	} else if err == nil && result.Damaged.Count > 0 {
		return n.Network.GetValues().RefetchLost(ctx)
	}
	return err
}

// findLostValues adds the lost values to the report, and returns what removes their pins once that has been shown.
func (r *nodeRepair) findLostValues() (removePins func() error, _ error) {
	values := valuestore.Open(valuestore.Options{FileSystem: r.storeOptions.FileSystem, Directory: filepath.Join(r.directory, valuestore.DirectoryName)})
	_, err := values.Verify(r.ctx)
	r.report.LostValues = values.ListLost()
	return values.RemoveLostPins, err
}

func (n *Node) listValueFindings() []damage.Finding {
	lost := n.Store.GetValues().ListLost()
	if len(lost) == 0 {
		return nil
	}
	return []damage.Finding{{
		File: valuestore.DirectoryName, Effect: damage.EffectReadsFail, Time: n.Store.GetOptions().Now().UTC(),
		Problem: fmt.Sprintf("%d of the lazy values that no server has confirmed are damaged or missing", len(lost)),
	}}
}
