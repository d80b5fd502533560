package valuesync

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/bundle"
)

// maxBundleRequestCount bounds the values that one bundle requests.
const maxBundleRequestCount = 4096

// BundleManifest is the first item of a bundle's values. Each other item is a value, after its suppliers.
type BundleManifest struct {
	// Requested has values that the writer needs.
	Requested []Reference `json:"requested,omitempty"`
	// Unconfirmed has the writer's unconfirmed values, and Confirmed those of the recipient's last bundle that the writer, a server, holds.
	Unconfirmed []valuestore.Key `json:"unconfirmed,omitempty"`
	Confirmed   []valuestore.Key `json:"confirmed,omitempty"`
	// WriteIDs has the valuestore.Pin.GetWriteID of each of Unconfirmed, and ConfirmedWriteIDs repeats those of Confirmed. Format 4 has neither.
	WriteIDs          map[valuestore.Key]uint64 `json:"write_ids,omitempty"`
	ConfirmedWriteIDs map[valuestore.Key]uint64 `json:"confirmed_write_ids,omitempty"`
}

// OutgoingBundle is the values of one bundle.
type OutgoingBundle struct {
	exchange  *Exchange
	recipient Member
	manifest  BundleManifest
	keys      []valuestore.Key
}

// PrepareBundle returns nil if a bundle for recipient has nothing to say of values. last is the manifest of the recipient's last bundle, and
// failedReads the values that statements here could not fetch. It must precede the selection of the bundle's commits.
func (e *Exchange) PrepareBundle(ctx context.Context, recipient Member, last BundleManifest, failedReads []Reference) (*OutgoingBundle, error) {
	if err := e.scanOnce(ctx); err != nil {
		return nil, err
	} else if e.self.IsServer {
		if err := e.verifyHeld(last.Unconfirmed); err != nil {
			return nil, err
		}
	}
	b := &OutgoingBundle{exchange: e, recipient: recipient, manifest: BundleManifest{Requested: e.listBundleRequests(recipient, failedReads)}}
	b.manifest.WriteIDs, b.manifest.ConfirmedWriteIDs = map[valuestore.Key]uint64{}, map[valuestore.Key]uint64{}
	pins, _ := e.values.ListPins(0)
	for _, pin := range pins {
		if !hasAnswer(pin) && !recipient.IsScoped {
			b.manifest.Unconfirmed, b.manifest.WriteIDs[pin.Key] = append(b.manifest.Unconfirmed, pin.Key), pin.GetWriteID()
		}
	}
	b.keys = slices.Clone(b.manifest.Unconfirmed)
	for _, requested := range last.Requested {
		if e.authorizeUpload(ctx, recipient, requested) == nil {
			b.keys = append(b.keys, requested.Key)
		}
	}
	if e.self.IsServer {
		b.manifest.Confirmed = slices.DeleteFunc(last.Unconfirmed, func(key valuestore.Key) bool { return !e.values.Has(key) })
		for _, key := range b.manifest.Confirmed {
			b.manifest.ConfirmedWriteIDs[key] = last.WriteIDs[key]
		}
	}
	if len(b.keys)+len(b.manifest.Requested)+len(b.manifest.Confirmed) == 0 {
		return nil, nil
	}
	return b, e.markAsServer()
}

func (e *Exchange) listBundleRequests(recipient Member, failedReads []Reference) []Reference {
	requests := slices.DeleteFunc(failedReads, func(failed Reference) bool { return recipient.IsScoped || e.values.Has(failed.Key) })
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, key := range e.missing.listNewest() {
		if writer, _ := e.replica.FindWriter(e.missing.values[key].commit); len(requests) < maxBundleRequestCount && (!recipient.IsScoped || writer == recipient.Name) {
			requests = append(requests, Reference{Key: key})
		}
	}
	return requests
}

// Write passes the items to writeItem, and returns the number of values. It omits those that the node lacks.
func (b *OutgoingBundle) Write(ctx context.Context, writeItem func([]byte) error) (valueCount int64, _ error) {
	manifest, _ := json.Marshal(b.manifest) // cannot fail
	if err := writeItem(manifest); err != nil {
		return 0, err
	}
	isWritten := map[valuestore.Key]bool{}
	for _, key := range b.keys {
		if isWritten[key] {
			continue
		}
		content, err := b.exchange.readValue(key)
		if errors.Is(err, valuestore.ErrMissing) {
			continue
		} else if err == nil {
			suppliers, _ := json.Marshal(b.exchange.listSuppliersFor(b.recipient, key)) // cannot fail
			err = errors.Join(ctx.Err(), writeItem(append(wire.AppendBytes(nil, suppliers), content...)))
		}
		if isWritten[key] = true; err != nil {
			return 0, err
		}
	}
	return int64(len(isWritten)), nil
}

// ApplyBundle stores the values of a bundle whose commits are applied. It returns its manifest, and the number of new values.
// Unless isCurrent is set, the writer can have lost values since, so the bundle confirms none.
func (e *Exchange) ApplyBundle(ctx context.Context, writer Member, reader *bundle.Reader, isCurrent bool) (manifest BundleManifest, valueCount int64, _ error) {
	hasManifest := false
	err := reader.ReadValueItems(func(item []byte) error {
		if !hasManifest {
			hasManifest = true
			return errors.Join(json.Unmarshal(item, &manifest), e.markAsServer())
		}
		isNew, err := e.storeBundleValue(writer, item)
		if isNew {
			valueCount++
		}
		return errors.Join(err, ctx.Err())
	})
	if reader.Header.Recipient != e.self.Name || writer.IsScoped {
		return manifest, valueCount, err
	}
	if writer.IsServer {
		err = errors.Join(err, e.withdrawRequested(writer.Name, manifest.Requested))
	}
	if err == nil && isCurrent {
		err = e.confirmByBundle(writer.Name, manifest)
	}
	return manifest, valueCount, err
}

// withdrawRequested takes the requests of a server for values that it therefore lacks and needs.
func (e *Exchange) withdrawRequested(server string, requests []Reference) error {
	isRequested := map[valuestore.Key]bool{}
	for _, requested := range requests {
		isRequested[requested.Key] = true
	}
	if len(requests) == 0 {
		return nil
	}
	return e.withdrawPins([]string{server}, func(pin valuestore.Pin) bool {
		return isRequested[pin.Key] && (pin.State == valuestore.PinUnneeded || pin.IsConfirmedBy(server) || pin.HasUnknownHolder())
	})
}

// confirmByBundle ignores the confirmations of earlier writes, whose values the server can have collected or lost since.
func (e *Exchange) confirmByBundle(server string, manifest BundleManifest) (err error) {
	isConfirmed := map[valuestore.Key]bool{}
	for _, key := range manifest.Confirmed {
		isConfirmed[key] = true
	}
	e.confirmationMutex.Lock()
	defer e.confirmationMutex.Unlock()
	pins, _ := e.values.ListPins(0)
	for _, pin := range pins {
		if isConfirmed[pin.Key] && !hasAnswer(pin) && manifest.ConfirmedWriteIDs[pin.Key] == pin.GetWriteID() {
			err = errors.Join(err, e.values.Confirm(pin, server))
		}
	}
	return err
}

func (e *Exchange) storeBundleValue(writer Member, item []byte) (isNew bool, _ error) {
	var suppliers []string
	fields := wire.NewReader(item)
	if err := json.Unmarshal(fields.ReadBytes(), &suppliers); err != nil {
		return false, fmt.Errorf("%w: the suppliers of a value: %w", bundle.ErrInvalid, err)
	}
	isNew = !e.values.Has(valuestore.ComputeKey(fields.Remaining()))
	lease := e.values.NewLease()
	defer lease.Release()
	key, err := lease.Put(fields.Remaining())
	if err == nil {
		err = e.values.AddSuppliers(key, selectSuppliers(writer, suppliers))
	}
	if err != nil {
		return false, err
	}
	e.recordArrival(key)
	return isNew, nil
}
