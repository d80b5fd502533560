package bundle

// SetValueWriter makes Finish call writeValues after the other items. It is required exactly if the header has HasValues.
func (w *Writer) SetValueWriter(writeValues func(writeItem func([]byte) error) error) {
	w.writeValues = writeValues
}

// ReadValueItems skips the unread commits or rows, and calls visit for each item that SetValueWriter has added.
func (r *Reader) ReadValueItems(visit func(item []byte) error) error {
	if !r.Header.HasValues {
		return nil
	}
	precedingSectionCount := 1
	if r.Header.IsScoped {
		precedingSectionCount++
	}
	for r.sectionCount < precedingSectionCount {
		if err := r.ReadItems(func([]byte) error { return nil }); err != nil {
			return err
		}
	}
	return r.ReadItems(visit)
}
