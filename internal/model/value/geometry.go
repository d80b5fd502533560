package value

import (
	"encoding/binary"

	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/base/wire"
)

// MaxGeometryDepth bounds the nesting of geometry collections, and so the stack that parsing takes.
const MaxGeometryDepth = 64

// IsGeometry reports whether data is an SRID followed by well-formed WKB. go-mysql-server's parser
// trusts the counts in its input, so it would panic or allocate gigabytes on anything else.
func IsGeometry(data []byte) bool {
	reader := wire.NewReader(data)
	reader.ReadFixed(types.SRIDSize)
	skipGeometry(&reader, 0, MaxGeometryDepth)
	return reader.Finish() == nil
}

// skipGeometry reads one WKB geometry, which must have expectedShape unless that is zero.
func skipGeometry(reader *wire.Reader, expectedShape uint32, remainingDepth int) {
	var order binary.ByteOrder = binary.LittleEndian
	if reader.ReadUint8() == 0 {
		order = binary.BigEndian
	}
	readCount := func() uint32 {
		if data := reader.ReadFixed(types.CountSize); data != nil {
			return order.Uint32(data)
		}
		return 0
	}
	shape := readCount()
	switch {
	case remainingDepth == 0 || shape < types.WKBPointID || shape > types.WKBGeomCollID ||
		expectedShape != 0 && shape != expectedShape:
		reader.Fail()
	case shape == types.WKBPointID:
		reader.ReadFixed(types.PointSize)
	case shape == types.WKBLineID:
		reader.ReadFixed(int(readCount()) * types.PointSize)
	default:
		for count := readCount(); count > 0 && reader.Err() == nil; count-- {
			switch shape {
			case types.WKBPolyID:
				reader.ReadFixed(int(readCount()) * types.PointSize)
			case types.WKBGeomCollID:
				skipGeometry(reader, 0, remainingDepth-1)
			default:
				skipGeometry(reader, shape-types.WKBMultiPointID+types.WKBPointID, remainingDepth-1)
			}
		}
	}
}
