package typing

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/value"
)

// encryptionFunctions use aes-128-ecb, MySQL's default block_encryption_mode, which ignores an initialization vector.
var encryptionFunctions = map[string]*definition{
	"aes_encrypt": {parameters: "eee", optionalCount: 1, nullableIndex: 2, isAdded: true, getType: returnType(types.MediumBlob), compute: encryptAES},
	"aes_decrypt": {parameters: "eee", optionalCount: 1, nullableIndex: 2, isAdded: true, getType: returnType(types.MediumBlob), compute: decryptAES},
}

// newAESCipher folds a key of any length into 16 bytes, as MySQL does.
func newAESCipher(key any) cipher.Block {
	var folded [aes.BlockSize]byte
	keyBytes, _ := value.GetStringBytes(key)
	for index, keyByte := range keyBytes {
		folded[index%len(folded)] ^= keyByte
	}
	block, _ := aes.NewCipher(folded[:]) // it fails only for another length
	return block
}

func encryptAES(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	plaintext, _ := value.GetStringBytes(arguments[0])
	paddingLength := aes.BlockSize - len(plaintext)%aes.BlockSize
	result, block := slices.Concat(plaintext, bytes.Repeat([]byte{byte(paddingLength)}, paddingLength)), newAESCipher(arguments[1])
	for part := range slices.Chunk(result, aes.BlockSize) {
		block.Encrypt(part, part)
	}
	return result, nil
}

// decryptAES returns NULL for an invalid length or padding.
func decryptAES(_ *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	ciphertext, _ := value.GetStringBytes(arguments[0])
	if len(ciphertext) == 0 || len(ciphertext)%aes.BlockSize != 0 {
		return nil, nil
	}
	result, block := slices.Clone(ciphertext), newAESCipher(arguments[1])
	for part := range slices.Chunk(result, aes.BlockSize) {
		block.Decrypt(part, part)
	}
	paddingLength := result[len(result)-1]
	plaintext, isPadded := bytes.CutSuffix(result, bytes.Repeat([]byte{paddingLength}, int(paddingLength)))
	if !isPadded || paddingLength == 0 || paddingLength > aes.BlockSize {
		return nil, nil
	}
	return plaintext, nil
}
