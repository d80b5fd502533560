package damage

import (
	"errors"
	"io/fs"

	"meshdb/internal/base/atomicfile"
)

// GetReplacement returns the directory in which a repair builds the successor of d.
func (d Directory) GetReplacement() Directory { return Directory{d.FileSystem, d.Path + ".repair"} }

// Replace moves d to keptPath, and its replacement, without any record of damage, to d. Both are closed.
func (d Directory) Replace(keptPath string) error {
	fileSystem, replacement, keptParent := d.FileSystem, d.GetReplacement(), d.FileSystem.PathDir(keptPath)
	err := errors.Join(
		fileSystem.RemoveAll(replacement.getPreserved().Path), fileSystem.RemoveAll(replacement.GetPath(registryFileName)),
		atomicfile.SyncDirectory(fileSystem, replacement.Path), fileSystem.MkdirAll(keptParent, 0o700))
	if err != nil {
		return err
	}
	if err := ignoreMissing(fileSystem.Rename(d.Path, keptPath)); err != nil {
		return err
	}
	return errors.Join(atomicfile.SyncDirectory(fileSystem, keptParent), d.FinishReplacement())
}

// KeepCopy gives keptPath all files of d, which is closed, as hard links where possible.
func (d Directory) KeepCopy(keptPath string) error {
	kept := Directory{d.FileSystem, keptPath}
	return errors.Join(d.CloneTo(kept), d.getPreserved().CloneTo(kept.getPreserved()))
}

// FinishReplacement completes a Replace that a crash interrupted, if there was one.
func (d Directory) FinishReplacement() error {
	if _, err := d.FileSystem.Stat(d.Path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.FileSystem.Rename(d.GetReplacement().Path, d.Path); err != nil {
		return ignoreMissing(err)
	}
	return atomicfile.SyncDirectory(d.FileSystem, d.FileSystem.PathDir(d.Path))
}
