package backend

import (
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/history/schemachange"
	"meshdb/internal/model/lexer"
	"meshdb/internal/model/schema"
)

// traceDeletion precedes the deletion of a row of table; see schemachange.RecordDeletion and store.Transaction.RecordUncheckedDeletion.
func (w rowWriter) traceDeletion(table *schema.Table) error {
	transaction := w.transaction
	if slices.Contains(transaction.Statement.deletedTables, table.ID) {
		return nil
	}
	transaction.Statement.deletedTables = append(transaction.Statement.deletedTables, table.ID)
	if !w.checksForeignKeys && len(table.ReferencedBy) > 0 {
		if err := w.source.RecordUncheckedDeletion(table.ID); err != nil {
			return err
		}
	}
	return schemachange.RecordDeletion(w.source.Transaction, table.ID, transaction.clientCopies.copyTargets, func() schemachange.Deletion {
		if transaction.connectionID == 0 {
			transaction.connectionID = rand.Uint64()>>16 + 1
		}
		return schemachange.Deletion{Connection: transaction.connectionID, Digest: computeDigest(w.ctx.Query()), IsKeyRange: transaction.Statement.searchesKeyRange}
	})
}

// computeDigest returns a hash of statement that ignores the values of its literals and the lengths of their lists.
func computeDigest(statement string) uint64 {
	digest := xxhash.New()
	for token := range lexer.ScanTokens(statement, sqlparser.ParserOptions{}) {
		if token.IsCode() && token.Kind != lexer.String && token.Text != "," && (token.Text[0] < '0' || token.Text[0] > '9') {
			_, _ = digest.WriteString(token.Text)
		}
	}
	return digest.Sum64()>>32 + 1
}
