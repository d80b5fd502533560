// Package bundle writes and applies the encrypted, signed files by which members sync without a connection. The caller decides
// what a bundle holds, and what its arrival says of its writer.
package bundle

import (
	"bufio"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
	"filippo.io/age/agessh"
	"golang.org/x/crypto/ssh"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/transport"
)

// bundleVersion 2 added the semantics version.
const bundleVersion = 2

// A bundle is an age file, encrypted to the keys of the members that are not revoked. Its content is a sequence
// of records: the header, the items, and an empty record. Each record is a frame followed by the writer's signature of the
// hash chain through it, so a record is authentic before it is used.
type Header struct {
	Version int `json:"version"`
	// ClusterVersion is the writer's. Releases up to version 5 have their semantics version here, and refuse a higher one.
	ClusterVersion uint64 `json:"semantics"`
	// Release is the version in the writer's greetings. Releases up to version 5 omit it.
	Release    string `json:"release,omitempty"`
	Chain      []byte `json:"chain"`
	Recipient  string `json:"recipient"`
	IsSnapshot bool   `json:"snapshot"`
	// Base is what a node must hold to apply the bundle, and Vector what the writer held.
	Base   causal.Vector `json:"base"`
	Vector causal.Vector `json:"vector"`
	// PendingHistory is the part of Vector of which the writer held only the rows.
	PendingHistory []causal.Range `json:"pending_history,omitempty"`
	// History lists the commits of Base that the items include because Recipient had only their rows, or those of an earlier commit
	// of the epoch. PrunedHistory has the last commit of each epoch whose pending history the writer has pruned.
	History       []causal.Range `json:"history,omitempty"`
	PrunedHistory []causal.Dot   `json:"pruned_history,omitempty"`
	// WithheldHistory is the part of Vector that can depend on a commit of History which the writer's log lacks. It fills no gap,
	// and the items include only its commits after Base.
	WithheldHistory []causal.Range `json:"withheld_history,omitempty"`
	// HasLostCommits is as in a greeting.
	HasLostCommits bool `json:"lost_commits,omitempty"`
	// UnixMicros is the writer's wall time. Earlier releases omit it.
	UnixMicros int64 `json:"time,omitempty"`
	// AnsweredMicros is the UnixMicros of the last bundle that the writer had read from Recipient.
	AnsweredMicros int64 `json:"answers,omitempty"`
	// IsScoped means that the writer or Recipient is a scoped node. The items then start with a stream, which package scopelink defines.
	IsScoped bool `json:"scoped,omitempty"`
	// ScopeQuery is a scoped writer's request for a download.
	ScopeQuery []byte `json:"scope_query,omitempty"`
	// DownloadDigest is the SHA-256 of the download that completes a sealed copy in row form.
	DownloadDigest []byte `json:"download_digest,omitempty"`
	// ScopeSource is the member from which a scoped writer has downloaded the base whose heads are Base.
	ScopeSource string `json:"scope_source,omitempty"`
	// HasValues means that the items of lazy values, and another empty record, follow the others.
	HasValues bool `json:"values,omitempty"`
}

// recordChain is the hash of the records so far.
type recordChain [sha256.Size]byte

// extend adds a record, and returns the text to sign.
func (c *recordChain) extend(payloadDigest [sha256.Size]byte) []byte {
	*c = sha256.Sum256(append(c[:], payloadDigest[:]...))
	return append([]byte("meshdb bundle\x00"), c[:]...)
}

// Writer writes the items of a bundle.
type Writer struct {
	key         ed25519.PrivateKey
	encryptor   io.WriteCloser
	buffer      *bufio.Writer
	records     recordChain
	writeValues func(writeItem func([]byte) error) error
	// CheckItems, unless nil, is called by Finish. It fails if the header no longer describes the items.
	CheckItems func() error
}

// ConvertPublicKeys returns the age recipients of node keys.
func ConvertPublicKeys(readerKeys []ed25519.PublicKey) ([]age.Recipient, error) {
	recipients := make([]age.Recipient, len(readerKeys))
	for index, key := range readerKeys {
		// age accepts an Ed25519 key in its SSH form.
		sshKey, err := ssh.NewPublicKey(key)
		if err != nil {
			return nil, err
		}
		if recipients[index], err = agessh.NewEd25519Recipient(sshKey); err != nil {
			return nil, err
		}
	}
	return recipients, nil
}

// ConvertPrivateKey returns the age identity of a node.
func ConvertPrivateKey(identity *membership.Identity) (age.Identity, error) {
	return agessh.NewEd25519Identity(identity.GetPrivateKey())
}

// NewWriter starts a bundle that identity signs.
func NewWriter(output io.Writer, identity *membership.Identity, recipients []age.Recipient, header Header) (*Writer, error) {
	encryptor, err := age.Encrypt(output, recipients...)
	if err != nil {
		return nil, err
	}
	header.Version, header.Chain = bundleVersion, identity.GetChain().Encode()
	encoded, err := json.Marshal(header)
	if err != nil {
		return nil, err
	}
	writer := &Writer{key: identity.GetPrivateKey(), encryptor: encryptor, buffer: bufio.NewWriter(encryptor)}
	return writer, writer.writeRecord(encoded)
}

func (w *Writer) writeRecord(payload []byte) error {
	return w.writeRecordParts(func(visit func([]byte) error) error { return visit(payload) })
}

// writeRecordParts writes the record whose payload is the concatenation of parts, which it reads twice.
func (w *Writer) writeRecordParts(parts commitlog.BodyParts) error {
	byteCount, digest := 0, sha256.New()
	if err := parts(func(part []byte) error { byteCount += len(part); return nil }); err != nil {
		return err
	}
	if _, err := w.buffer.Write(binary.AppendUvarint(nil, uint64(byteCount))); err != nil {
		return err
	}
	output := io.MultiWriter(w.buffer, digest)
	if err := parts(func(part []byte) error { _, err := output.Write(part); return err }); err != nil {
		return err
	}
	return transport.WriteFrame(w.buffer, ed25519.Sign(w.key, w.records.extend([sha256.Size]byte(digest.Sum(nil)))))
}

// Finish ends the bundle.
func (w *Writer) Finish() error {
	if w.CheckItems != nil {
		if err := w.CheckItems(); err != nil {
			return err
		}
	}
	if w.writeValues != nil {
		if err := errors.Join(w.writeRecord(nil), w.writeValues(w.writeRecord)); err != nil {
			return err
		}
	}
	return errors.Join(w.writeRecord(nil), w.buffer.Flush(), w.encryptor.Close())
}

// Reader reads a bundle whose writer holds the leaf key of writer. That chain is not yet verified.
type Reader struct {
	Header  Header
	Writer  *membership.Chain
	buffer  *bufio.Reader
	records recordChain
	// sectionCount counts the empty records that have been read.
	sectionCount int
}

// NewReader reads the header of a bundle.
func NewReader(input io.Reader, key age.Identity) (*Reader, error) {
	content, err := age.Decrypt(input, key)
	if err != nil {
		return nil, fmt.Errorf("%w: the file is damaged, or its writer did not know this node as a member that may read it: %w", ErrInvalid, err)
	}
	reader := &Reader{buffer: bufio.NewReader(content)}
	encoded, err := transport.ReadFrame(reader.buffer, replication.MaxMessageBytes, nil)
	if err == nil {
		err = reader.decodeHeader(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return reader, nil
}

func (r *Reader) decodeHeader(encoded []byte) (err error) {
	err = json.Unmarshal(encoded, &r.Header)
	switch {
	case r.Header.Version < 1 || r.Header.Version > bundleVersion:
		return fmt.Errorf("it has format version %d, and this build reads up to version %d; upgrade meshdb", r.Header.Version, bundleVersion)
	case r.Header.ClusterVersion > commit.LatestClusterVersion: // an older bundle applies, because a bundle holds no derived data
		return fmt.Errorf("it has cluster version %d, and this build supports up to version %d; upgrade meshdb", r.Header.ClusterVersion, commit.LatestClusterVersion)
	case err != nil:
		return err
	}
	if r.Writer, err = membership.DecodeChain(r.Header.Chain); err != nil {
		return err
	}
	return r.verifyRecord(encoded)
}

func (r *Reader) verifyRecord(payload []byte) error {
	signature, err := transport.ReadFrame(r.buffer, ed25519.SignatureSize, nil)
	if err == nil && !membership.IsSignatureValid(r.Writer.GetLeaf().NodeKey, r.records.extend(sha256.Sum256(payload)), signature) {
		err = fmt.Errorf("a record is not signed by %s", r.Writer.GetLeaf().Name)
	}
	return err
}

// ReadItems calls visit for each item, until visit returns an error.
func (r *Reader) ReadItems(visit func(item []byte) error) error {
	for {
		item, err := transport.ReadFrame(r.buffer, replication.MaxItemBytes, nil)
		if err == nil {
			err = r.verifyRecord(item)
		}
		if err != nil {
			return fmt.Errorf("%w: the file is truncated or damaged: %w", ErrInvalid, err)
		}
		if len(item) == 0 {
			r.sectionCount++
			return nil
		}
		if err := visit(item); err != nil {
			return err
		}
	}
}
