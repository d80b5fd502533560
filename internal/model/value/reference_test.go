package value

import (
	"bytes"
	"errors"
	"strings"
	"testing"
)

func TestReferenceFitsOnlyTypesThatHoldItsContent(t *testing.T) {
	repeatText := func(text string) Value { return FromText(strings.Repeat(text, 70_000)) }
	for _, test := range []struct {
		content            Value
		fitting, unfitting []string
	}{
		{FromBytes(make([]byte, MinReferencedLength)), []string{"blob", "longblob", "varbinary(20000)"}, []string{"tinyblob", "longtext", "json", "int", "varbinary(200)"}},
		{repeatText("a"), []string{"mediumtext", "longtext character set ascii"}, []string{"varchar(200)", "tinyblob", "json", "geometry", "enum('a')"}},
		{repeatText("é"), []string{"longtext character set latin1"}, []string{"longtext character set ascii"}},
		{repeatText("😀"), []string{"longtext"}, []string{"longtext character set utf8mb3", "longtext character set latin1"}},
	} {
		reference, isLarge := test.content.ComputeReference()
		encoded := reference.Encode()
		if !isLarge || GetLength(encoded) != len(encoded) || encoded.GetReference() != reference || !bytes.Equal(reference.EncodeContent(test.content.GetPayload()), test.content) {
			t.Fatalf("%s does not survive its encoding", reference)
		}
		for _, name := range test.fitting {
			if coerced, fits := MustParseType(name).Coerce(encoded); !fits || !bytes.Equal(coerced, encoded) {
				t.Errorf("%s does not fit %s", reference, name)
			} else if _, err := MustParseType(name).Decode(encoded); !errors.Is(err, ErrUnresolvedReference) {
				t.Errorf("Decode of %s as %s: %v", reference, name, err)
			}
		}
		for _, name := range test.unfitting {
			if shown := MustParseType(name).CoerceForDisplay(encoded); !shown.IsNull() {
				t.Errorf("%s fits %s", reference, name)
			}
		}
	}
	if _, isLarge := FromBytes(make([]byte, MinReferencedLength-1)).ComputeReference(); isLarge || GetLength([]byte{TagReference, 1, 0}) >= 0 {
		t.Error("a short value has a reference, or a short reference is well formed")
	}
}

func TestTextReferenceConvertsLikeItsContent(t *testing.T) {
	for _, character := range []string{"a", "é", "😀"} {
		content := FromText(strings.Repeat(character, MinReferencedLength))
		reference, _ := content.ComputeReference()
		for _, name := range []string{"tinyblob", "blob", "longblob", "varbinary(20000)"} {
			convertedContent, contentFits := MustParseType(name).Coerce(content)
			converted, fits := MustParseType(name).Coerce(reference.Encode())
			if fits != contentFits || !converted.HasSameContent(convertedContent) {
				t.Errorf("%s as %s: fits=%v, but contentFits=%v, or the contents differ", reference, name, fits, contentFits)
			}
		}
	}
}
