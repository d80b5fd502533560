package encryptiontest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/storage/encryption"
)

// The stored format, as docs/internals/formats/encryption.md gives it.
const (
	layoutOffset, keyInputBytes = 16, 49
	rewritableLayout            = 2
	contentOffset               = 4608
	sectorBytes, blockBytes     = 512, 16
)

// Audit sees every write of ciphertext to its disks, and detects two different ones for one key and counter. They are those of two
// plaintexts, so it needs no key. The zero value is ready, and is safe for concurrent use.
type Audit struct {
	mutex sync.Mutex
	// ciphertexts has a zero for each byte that was not written.
	ciphertexts map[keystreamPage]*[pageBytes]byte
	byteCount   int
	err         error
}

const pageBytes = 1024

// keystreamPage is pageBytes of the keystream of one file's key.
type keystreamPage struct {
	keyInput           [keyInputBytes]byte
	counterHigh, index uint64
}

// Encrypt is the function Encrypt on an audited disk. The copies of a disk must use one Audit.
func (a *Audit) Encrypt(disk vfs.FS) vfs.FS { return Encrypt(auditedDisk{disk, a}) }

// GetResult returns how many bytes were checked, and the first reuse of a keystream.
func (a *Audit) GetResult() (byteCount int, _ error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.byteCount, a.err
}

// recordCiphertext records data, which starts offset bytes into the keystream whose first counter block is counter.
func (f *auditedFile) recordCiphertext(counter []byte, offset uint64, data []byte) {
	a := f.audit
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.byteCount += len(data); a.ciphertexts == nil {
		a.ciphertexts = map[keystreamPage]*[pageBytes]byte{}
	}
	const pageBlockCount = pageBytes / blockBytes
	counterLow := binary.BigEndian.Uint64(counter[8:])
	for offset += counterLow % pageBlockCount * blockBytes; len(data) > 0; {
		page := keystreamPage{f.keyInput, binary.BigEndian.Uint64(counter), counterLow/pageBlockCount + offset/pageBytes}
		if a.ciphertexts[page] == nil {
			a.ciphertexts[page] = new([pageBytes]byte)
		}
		known := a.ciphertexts[page][offset%pageBytes:]
		count := min(len(known), len(data))
		for index, written := range data[:count] {
			if known[index] = cmp.Or(known[index], written); written != 0 && written != known[index] && a.err == nil {
				a.err = fmt.Errorf("%s: one keystream has encrypted two plaintexts at offset %d", f.path, offset+uint64(index))
			}
		}
		data, offset = data[count:], offset+uint64(count)
	}
}

type auditedDisk struct {
	vfs.FS
	audit *Audit
}

func (d auditedDisk) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	audited := &auditedFile{File: file, audit: d.audit, path: path}
	_, _ = file.ReadAt(audited.keyInput[:], 0) // a new file has no header yet
	return audited, nil
}

func (d auditedDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(path, category)
	return d.wrapFile(path, file, err)
}

func (d auditedDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category, options...)
	return d.wrapFile(path, file, err)
}

func (d auditedDisk) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.ReuseForWrite(oldPath, newPath, category)
	return d.wrapFile(newPath, file, err)
}

type auditedFile struct {
	vfs.File
	audit    *Audit
	path     string
	keyInput [keyInputBytes]byte
}

func (f *auditedFile) Write([]byte) (int, error) {
	return 0, fmt.Errorf("%s: the audit needs the offset of each write", f.path)
}

func (f *auditedFile) WriteAt(data []byte, offset int64) (int, error) {
	switch {
	case offset == 0 && bytes.HasPrefix(data, []byte(encryption.Magic)):
		copy(f.keyInput[:], data)
	case f.keyInput[layoutOffset] == rewritableLayout:
		for sector := range slices.Chunk(data, sectorBytes) {
			f.recordCiphertext(sector[:blockBytes], 0, sector[blockBytes:])
		}
	default:
		f.recordCiphertext(make([]byte, blockBytes), uint64(offset-contentOffset), data)
	}
	return f.File.WriteAt(data, offset)
}
