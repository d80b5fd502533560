package repair

import (
	"maps"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// replaceRows gives rows of one table of the target, by key, the versions in rows and no history.
func (r *storeRepair) replaceRows(id commit.TableID, rows map[string]*merge.Record) error {
	return r.editRows(id, slices.Sorted(maps.Keys(rows)), func(key string, row *merge.Record) {
		row.Versions = append(row.Versions[:0], rows[key].Versions...)
		row.History.Reset()
	})
}

// editRows edits the target's rows at keys, which are sorted, without a commit. It deletes the archive of a row whose history edit resets.
func (r *storeRepair) editRows(id commit.TableID, keys []string, edit func(key string, row *merge.Record)) error {
	if len(keys) == 0 {
		return nil
	}
	return r.runMergeJob(func(job *store.MergeJob) error { return addRowEdits(job, id, keys, edit) })
}

// runMergeJob installs in the target what prepare adds to a job.
func (r *storeRepair) runMergeJob(prepare func(*store.MergeJob) error) error {
	unlock, err := r.target.LockMerges(r.ctx)
	if err != nil {
		return err
	}
	defer unlock()
	job := r.target.StartMergeJob(r.ctx)
	defer job.Close()
	if err := prepare(job); err != nil {
		return err
	}
	return job.Install()
}

func addRowEdits(job *store.MergeJob, id commit.TableID, keys []string, edit func(key string, row *merge.Record)) error {
	table, base := job.Base.GetCatalog().Tables[id], job.Base.GetState()
	if table == nil {
		return nil
	}
	var archiveDeletions kv.Run
	run := func(updater *derive.RowUpdater) error {
		for _, key := range keys {
			err := updater.EditRow([]byte(key), func(row *merge.Record) error {
				hadArchive := row.History.HasArchive
				if edit(key, row); row.History.HasArchive || !hadArchive {
					return nil
				}
				return base.ScanPrefix(kv.GetArchiveSpace(id), []byte(key), func(archiveKey, _ []byte) error {
					archiveDeletions.Add(archiveKey, nil)
					return nil
				})
			})
			if err != nil {
				return err
			}
		}
		return nil
	}
	if err := job.Result.Add(derive.ApplyTasks(job.Pool, base, []derive.FoldTask{{Table: table, Run: run}})); err != nil {
		return err
	}
	job.Result.Writes.AddRun(kv.GetArchiveSpace(id), &archiveDeletions)
	return nil
}
