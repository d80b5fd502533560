package value

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"
)

func unmarshalType(t *testing.T, stored string) *Type {
	parsed := new(Type)
	require.NoError(t, parsed.UnmarshalText([]byte(stored)))
	return parsed
}

// The expected keys are on users' disks. Add cases, but never rewrite a result.
func TestStoredKeysAreUnchanged(t *testing.T) {
	datadriven.RunTest(t, "testdata/stored_keys", func(t *testing.T, data *datadriven.TestData) string {
		var output strings.Builder
		if data.Cmd == "digests" {
			return digestCollations(t)
		}
		lines := strings.Split(data.Input, "\n")
		for _, quoted := range lines[1:] {
			text, err := strconv.Unquote(quoted)
			require.NoError(t, err)
			keyType := unmarshalType(t, lines[0])
			fmt.Fprintf(&output, "%x %x\n", keyType.AppendKey(nil, FromText(text)), keyType.AppendPrefixKey(nil, FromText(text), 5))
		}
		return output.String()
	})
}

// digestCollations hashes, for both versions of each collation, the key of the first 0x3400 characters and a sample of the others.
func digestCollations(t *testing.T) string {
	var output, text strings.Builder
	for character := range rune(0x30000) {
		if character < 0x3400 || character%61 == 0 {
			text.WriteRune(character)
		}
	}
	collations := sql.NewCollationsIterator()
	for next, ok := collations.Next(); ok; next, ok = collations.Next() {
		if next.Sorter == nil || next.CharacterSet.Encoder() == nil || next.ID == sql.Collation_binary {
			continue
		}
		output.WriteString(next.Name)
		for _, suffix := range []string{"", " VERSION 2"} {
			digest := sha256.Sum256(unmarshalType(t, "text COLLATE "+next.Name+suffix).AppendKey(nil, FromText(text.String())))
			fmt.Fprintf(&output, " %x", digest[:6])
		}
		output.WriteByte('\n')
	}
	return output.String()
}

func TestStoredTypeKeepsCollationVersion(t *testing.T) {
	for stored, isLegacy := range map[string]bool{
		"varchar(9) COLLATE utf8mb4_0900_ai_ci": true, "varchar(9) COLLATE utf8mb4_0900_ai_ci VERSION 2": false,
		"varchar(9) COLLATE utf8mb4_general_ci": false, "enum('a') COLLATE utf8mb4_0900_ai_ci": false, "double(5,2) unsigned": false, "time(3)": false,
	} {
		parsed := unmarshalType(t, stored)
		require.Equal(t, isLegacy, parsed.HasLegacyCollation(), stored)
		require.Equal(t, isLegacy, parsed.GetUnboundedType().HasLegacyCollation(), stored)
		marshaled, err := parsed.MarshalText()
		require.NoError(t, err)
		require.Equal(t, stored, string(marshaled))
	}
}
