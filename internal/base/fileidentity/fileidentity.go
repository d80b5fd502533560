// Package fileidentity tells a file from its copies.
package fileidentity

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"os"
)

// Read returns a digest of a small file's content, inode and birth time, and of the machine ID. A rename of the file's directory
// keeps the digest, and a copy has another. A disk image on a machine with the same ID has the same.
func Read(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	inode, birthTime, err := readInodeAndBirthTime(file)
	if err != nil {
		return "", fmt.Errorf("stat %s: %w", path, err)
	}
	digest := sha256.New()
	_, _ = fmt.Fprintln(digest, inode, birthTime, readMachineID()) // a hash never fails
	_, err = io.Copy(digest, file)
	return hex.EncodeToString(digest.Sum(nil)), err
}
