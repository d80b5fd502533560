package engine

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"meshdb/internal/model/hooks"
	"meshdb/internal/sql/plancache"
)

// This file reads the parameters of a COM_STMT_EXECUTE that has more than the protocol library can: it computes the length
// of their NULL bitmap in 16 bits, which gives zero.

const maxLibraryParameterCount = math.MaxUint16 - 7

// nullBitmapOffset follows the command, the statement ID, the cursor type and the iteration count.
const nullBitmapOffset = 10

var errMalformedExecution = mysql.NewSQLError(mysql.CRMalformedPacket, "", "the parameters of COM_STMT_EXECUTE are malformed")

// findWideStatement returns nil unless head, the start of a request, executes such a statement.
func findWideStatement(connection *mysql.Conn, head []byte) *mysql.PrepareData {
	if len(head) < requestHeadBytes || head[0] != mysql.ComStmtExecute {
		return nil
	}
	prepare := connection.PrepareData[binary.LittleEndian.Uint32(head[1:])]
	if prepare == nil || prepare.ParamsCount <= maxLibraryParameterCount {
		return nil
	}
	return prepare
}

// bindWideParameters sets all parameters of prepare from the packets of a request, so that the library reads none. It clears
// the byte of packets that the library takes for the flag of new types.
func bindWideParameters(prepare *mysql.PrepareData, packets []byte) error {
	var payload []byte
	for rest := packets; len(rest) > 0; rest = rest[packetHeaderBytes+getPayloadLength(rest):] {
		payload = append(payload, rest[packetHeaderBytes:][:getPayloadLength(rest)]...)
	}
	count, fields := len(prepare.ParamsType), bytes.NewBuffer(payload[min(nullBitmapOffset, len(payload)):])
	nullBitmap := fields.Next((count + 7) / 8)
	hasTypes, err := fields.ReadByte()
	if err != nil || hasTypes == 1 && fields.Len() < 2*count {
		return errMalformedExecution
	}
	for index := 0; hasTypes == 1 && index < count; index++ {
		declared := fields.Next(2)
		valueType, err := sqltypes.MySQLToType(int64(declared[0]), int64(declared[1])>>2) // the shift gives the library's UNSIGNED flag
		if err != nil {
			return errMalformedExecution
		}
		prepare.ParamsType[index] = int32(valueType)
	}
	offset := 0
	for index, valueType := range prepare.ParamsType {
		name, parameter, isValid := plancache.GetArgumentName(index), sqltypes.NULL, true
		if prepare.BindVars[name] != nil { // sent as long data
			continue
		} else if nullBitmap[index/8]&(1<<(index%8)) == 0 {
			parameter, offset, isValid = hooks.ParseParameterValue(fields.Bytes(), query.Type(valueType), offset)
		}
		if !isValid {
			return errMalformedExecution
		}
		prepare.BindVars[name] = sqltypes.ValueBindVariable(parameter)
	}
	packets[packetHeaderBytes+nullBitmapOffset] = 0
	return nil
}
