package engine

import (
	"encoding/binary"

	"github.com/dolthub/vitess/go/mysql"
)

// longDataCounter bounds the parameters that a client has sent by COM_STMT_SEND_LONG_DATA and not yet executed. The
// protocol library keeps them without telling its handler.
type longDataCounter struct {
	byteCounts map[uint32]int // by statement ID
	totalBytes int
	// isLongData describes the current request, and statementID is then its statement.
	isLongData  bool
	statementID uint32
}

// requestHeadBytes is the length of a command and its statement ID.
const requestHeadBytes = 5

// startRequest takes up to requestHeadBytes of the first packet of a request.
func (c *longDataCounter) startRequest(head []byte) {
	if c.isLongData = false; head[0] == mysql.ComResetConnection {
		*c = longDataCounter{}
	} else if len(head) == requestHeadBytes {
		switch c.statementID = binary.LittleEndian.Uint32(head[1:]); head[0] {
		case mysql.ComStmtSendLongData:
			c.isLongData = true
		case mysql.ComStmtExecute, mysql.ComStmtReset, mysql.ComStmtClose:
			c.totalBytes -= c.byteCounts[c.statementID]
			delete(c.byteCounts, c.statementID)
		}
	}
}

// addPacket counts a packet of the current request.
func (c *longDataCounter) addPacket(length int) error {
	if !c.isLongData {
		return nil
	} else if c.byteCounts == nil {
		c.byteCounts = map[uint32]int{}
	}
	c.byteCounts[c.statementID] += length
	if c.totalBytes += length; c.totalBytes > maxRequestBytes {
		return errPacketTooLarge
	}
	return nil
}
