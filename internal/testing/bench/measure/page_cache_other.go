//go:build !linux

package measure

import "errors"

// EvictFiles removes the files below directory from the page cache.
func EvictFiles(string) error { return errors.New("evicting files from the page cache needs Linux") }
