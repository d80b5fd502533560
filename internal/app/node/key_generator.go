package node

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"path/filepath"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/base/fileidentity"
	"meshdb/internal/storage/autoincrement"
	"meshdb/internal/storage/kv"
)

// instanceFileName is replaced at each start. The store records its identity, which differs in a copy of the directory.
const instanceFileName = "instance"

// firstClaimingFormatVersion is the first format in which an enrolment claims AUTO_INCREMENT keys.
const firstClaimingFormatVersion = 4

func writeInstanceFile(directory string) error {
	return atomicfile.Write(filepath.Join(directory, instanceFileName), []byte(formatLine+rand.Text()))
}

func (n *Node) openKeyGenerator() (*autoincrement.Generator, error) {
	if n.unreadable != nil {
		return autoincrement.Open(n.Store, autoincrement.Options{})
	}
	path := filepath.Join(n.options.Directory, instanceFileName)
	// A missing or unreadable file has no identity, so the directory counts as a copy.
	identity, err := fileidentity.Read(path)
	if kv.IsResourceError(err) {
		return nil, err
	}
	if isCopy, _ := autoincrement.IsCopy(n.Store, identity); isCopy { // Open reports an error
		n.recordRestore("")
		n.requireServerCheck()
	}
	if n.isUnusedBackup {
		identity = "" // the backup can have been copied into the directory of its original, whose file has stayed
	}
	isUpgraded := n.Store.GetInitialFormatVersion() < firstClaimingFormatVersion
	return autoincrement.Open(n.Store, autoincrement.Options{
		NodeKey: n.Identity.GetPublicKey(), IsFounder: n.Identity.IsFounder(), IsUpgraded: isUpgraded, DirectoryIdentity: identity,
		// An upgraded directory can be a copy of one that was upgraded earlier, and has generated keys.
		IsFirstStart: errors.Is(err, fs.ErrNotExist) && n.isNewMember && !isUpgraded && !hasBackupMark(n.options.Directory),
		RenewDirectoryIdentity: func() (string, error) {
			if err := writeInstanceFile(n.options.Directory); err != nil {
				return "", err
			}
			return fileidentity.Read(path)
		},
	})
}
