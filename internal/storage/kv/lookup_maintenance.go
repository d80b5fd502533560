package kv

import (
	"context"
	"errors"
	"sync"
	"time"

	"meshdb/internal/base/concurrent"
)

const (
	// Maintenance starts once no bulk work has been seen, and no table has changed, for maintenanceDelay, or else after maxMaintenanceDelay.
	idlePollInterval    = 250 * time.Millisecond
	maintenanceDelay    = 5 * time.Second
	maxMaintenanceDelay = time.Minute
	// The stored copies are replaced at most once in minSaveInterval, and while the tables keep changing in busySaveInterval.
	minSaveInterval  = time.Minute
	busySaveInterval = 10 * time.Minute
	closeSaveTimeout = 10 * time.Second
)

// StartLookupMaintenance keeps the lookup caches and their stored copies up to date, until Close. It follows RecoverStaging.
func (d *DB) StartLookupMaintenance() {
	if c := d.lookups; c != nil {
		var ctx context.Context
		ctx, c.stopMaintenance = context.WithCancel(context.Background())
		c.background.Go(func() { c.runMaintenance(ctx) })
	}
}

func (c *lookupCaches) runMaintenance(ctx context.Context) {
	var lastSave time.Time
	for isIdle, isRetryDue := true, false; ctx.Err() == nil; isIdle = c.waitForMaintenance(ctx, isRetryDue) {
		c.maintenanceMutex.Lock()
		isStart := !c.hasRestoredRows
		err := c.restoreCaches(ctx)
		// After a start with a stored working set, the first merges get the disk and the cores.
		if isRetryDue = isStart && !c.rows.isUnused(); !isRetryDue {
			err = errors.Join(err, c.refreshRowsIfDue(ctx))
			if age := time.Since(lastSave); age < minSaveInterval || !isIdle && age < busySaveInterval {
				isRetryDue = true
			} else if isSaved, saveErr := c.saveCaches(ctx); isSaved || saveErr != nil {
				lastSave, err = time.Now(), errors.Join(err, saveErr)
			}
		}
		c.maintenanceMutex.Unlock()
		if err != nil && ctx.Err() == nil {
			c.database.Options.Logger.Warn("updating the lookup caches failed, so lookups can be slower", "error", ExplainDamage(err))
			_ = concurrent.Sleep(ctx, maxMaintenanceDelay)
			isRetryDue = true
		}
	}
}

// waitForMaintenance returns after a request, unless isRetryDue, and then after the delay.
func (c *lookupCaches) waitForMaintenance(ctx context.Context, isRetryDue bool) (isIdle bool) {
	if !isRetryDue {
		select {
		case <-c.maintenanceRequested:
		case <-ctx.Done():
		}
	}
	start, tables := time.Now(), c.database.DebugCurrentVersion()
	for idleSince := start; concurrent.Sleep(ctx, idlePollInterval) == nil; {
		if current := c.database.DebugCurrentVersion(); current != tables || concurrent.HasBulkWork() {
			tables, idleSince = current, time.Now()
		}
		if isIdle = time.Since(idleSince) >= maintenanceDelay; isIdle || time.Since(start) >= maxMaintenanceDelay ||
			time.Since(start) >= maintenanceDelay && c.completeFilter.Load() == nil {
			break
		}
	}
	return isIdle
}

// close ends the maintenance. It must precede Pebble's Close.
func (c *lookupCaches) close() {
	if c == nil {
		return
	}
	c.stopMaintenance()
	c.background.Wait()
}

// saveBeforeClose follows close and the last flush.
func (c *lookupCaches) saveBeforeClose() {
	if c == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeSaveTimeout)
	defer cancel()
	if _, err := c.saveCaches(ctx); err != nil {
		c.database.Options.Logger.Warn("saving the lookup caches failed, so the next start can be slower", "error", err)
	}
}

// MaintainLookupCaches does the work of StartLookupMaintenance once, and without delays.
func (d *DB) MaintainLookupCaches(ctx context.Context) error {
	c := d.lookups
	if c == nil {
		return nil
	}
	c.maintenanceMutex.Lock()
	defer c.maintenanceMutex.Unlock()
	err := errors.Join(c.restoreCaches(ctx), c.refreshRowsIfDue(ctx))
	_, saveErr := c.saveCaches(ctx)
	return errors.Join(err, saveErr)
}

// restoreCaches completes the filter. Its first call also restores the working set, side by side with that.
func (c *lookupCaches) restoreCaches(ctx context.Context) error {
	var restoring sync.WaitGroup
	defer restoring.Wait()
	if !c.hasRestoredRows {
		c.hasRestoredRows = true
		restoring.Go(func() { c.acceptFile(workingSetFileName, c.restoreRows(ctx)) })
	}
	return c.updateFilter(ctx)
}

func (c *lookupCaches) refreshRowsIfDue(ctx context.Context) error {
	if selectRows := c.selectRows.Load(); selectRows != nil && c.rows.needsRefresh() {
		return c.refreshRows(ctx, *selectRows)
	}
	return nil
}

func (c *lookupCaches) saveCaches(ctx context.Context) (isSaved bool, _ error) {
	isFilterSaved, filterErr := c.saveFilter(ctx)
	areRowsSaved, rowErr := c.saveRows(ctx)
	return isFilterSaved || areRowsSaved, errors.Join(filterErr, rowErr)
}
