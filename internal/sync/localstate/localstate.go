// Package localstate keeps JSON values under the local keys of a store, which do not replicate.
package localstate

import (
	"encoding/json"
	"fmt"

	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// Load decodes the JSON under a local key into target, which an absent key leaves unchanged.
func Load(source *store.Store, key string, target any) error {
	encoded, err := source.GetLocal(key)
	if err != nil || encoded == nil {
		return err
	}
	if err := json.Unmarshal(encoded, target); err != nil {
		return fmt.Errorf("%w: %s: %w", kv.ErrCorrupt, key, err)
	}
	return nil
}

// Save durably stores value as JSON under a local key.
func Save(target *store.Store, key string, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		err = target.SetLocal(key, encoded, true)
	}
	if err != nil {
		return fmt.Errorf("saving %s: %w", key, err)
	}
	return nil
}
