package replication

// A node of version 5 ends a link on a message type or a numbered field that it does not know. Omitting both makes it equivalent
// to a peer that skips them.

// isReadableByPeer reports whether the peer can decode the type of message.
func (l *Link) isReadableByPeer(message Message) bool {
	return !l.options.IsPeerVersion5 || int(getTypeNumber(message)) < len(messageTypes)
}

// AppendMessage is the function of that name for a message of l. It needs no exclusion.
func (l *Link) AppendMessage(buffer []byte, message Message) []byte {
	return appendMessage(coder{output: buffer, omitsNumberedFields: l.options.IsPeerVersion5}, message)
}
