package scope

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOwnerOfFormat4DecodesWithoutColumns(t *testing.T) {
	// Two root values, the separator, a former value, the identity 7, and the parent's key.
	owner := decodeOwner([]byte("\x04\x01a\x01b\x00\x01c\x07key"))
	newValue := func(text string) RootValue { return newRootValue(rootValueKey, unknownColumnHash, []byte(text)) }
	assert.Equal(t, Owner{
		ParentKey: []byte("key"), ParentIdentity: 7, RootValues: []RootValue{newValue("a"), newValue("b")}, FormerRootValues: []RootValue{newValue("c")},
	}, owner)
	assert.Equal(t, owner, decodeOwner(owner.Encode()))

	for _, hasSameKeys := range []bool{true, false} {
		rules := Rules{rootColumns: map[uint32]rootColumn{unknownColumnHash: {hasSameKeys}}}
		assert.Equal(t, hasSameKeys, len(rules.EncodeRootValues(owner.RootValues)) == 2)
	}
}
