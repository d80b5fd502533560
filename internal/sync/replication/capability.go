package replication

import "slices"

// Capability names an addition to the protocol that a link uses only if both sides have it. A released name never changes its meaning.
type Capability string

// Capabilities lists those of this build.
var Capabilities = []Capability{
	// Links between full nodes:

	// Links with a scoped node:
	CapabilityScopeParts,

	// Others:
}

// ListMissingCapabilities returns LinkOptions.MissingCapabilities for a peer that has peerCapabilities.
func ListMissingCapabilities(peerCapabilities []Capability) []Capability {
	return slices.DeleteFunc(slices.Clone(Capabilities), func(own Capability) bool { return slices.Contains(peerCapabilities, own) })
}

// HasCapability reports whether both sides have capability. The result is constant from Machine.Connect on, and equal on both sides.
// The method needs no exclusion.
func (l *Link) HasCapability(capability Capability) bool {
	return !l.options.IsPeerVersion5 && !slices.Contains(l.options.MissingCapabilities, capability)
}
