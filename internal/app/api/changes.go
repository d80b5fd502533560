package api

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/history"
	"meshdb/internal/history/feed"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// maxChangeWait bounds the parameter wait of GET /changes.
const maxChangeWait = 10 * time.Minute

// listChanges holds no view while it waits, or while the client receives the page.
func (s *Server) listChanges(c *call) (feed.Page, error) {
	query := c.readParameters()
	request := feed.Request{Cursor: query.getText("cursor"), Limit: query.getCount("limit")}
	wait := parseParameter(query, "wait", "a duration such as 30s", time.ParseDuration)
	if wait < 0 || wait > maxChangeWait {
		return feed.Page{}, classInvalidInput.newError("parameter wait is %s, which is not between 0s and %s", wait, maxChangeWait)
	} else if query.getText("branch") != "" {
		return feed.Page{}, classInvalidInput.newError("a branch has no change feed; use GET /branches/NAME/diff")
	}
	waiting, cancel := context.WithTimeout(c.getContext(), wait)
	defer cancel()
	for {
		var superseded <-chan struct{}
		page, err := readView(s, query, func(view *store.View) (_ feed.Page, err error) {
			superseded = view.GetSuperseded()
			if request.IsSelected, err = c.selectTables(view.GetCatalog(), query.getText("tables")); err != nil {
				return feed.Page{}, err
			}
			return feed.ReadPage(c.getContext(), view, request)
		})
		if err != nil || len(page.Changes) > 0 || request.Cursor == feed.PresentCursor {
			return page, err
		}
		select {
		case <-waiting.Done():
			return page, nil
		case <-superseded:
		}
		// The account can have lost its login or a privilege meanwhile.
		if request.Cursor, err = page.Cursor, cmp.Or(s.authenticate(c), s.node.WaitUntilReady(c.getContext())); err != nil {
			return feed.Page{}, err
		}
	}
}

// selectTables returns the test for the tables in the comma-separated names or, without any, for all that the caller can read.
func (c *call) selectTables(catalog *schema.Catalog, names string) (func(feed.TableName) bool, error) {
	canSelect := func(database, table string) bool {
		return c.privileges.HasPrivilege(sql.PrivilegeType_Select, database, table)
	}
	var named []*schema.Table
	for name := range strings.FieldsFuncSeq(names, func(separator rune) bool { return separator == ',' }) {
		switch table, err := history.FindTable(catalog, strings.TrimSpace(name)); {
		case err != nil:
			return nil, err
		case !canSelect(table.DatabaseName, table.Name):
			return nil, classForbidden.newError("account %s needs SELECT ON `%s`.`%s` to read its changes", c.account.Name, table.DatabaseName, table.Name)
		case table.IsLocal:
			return nil, classInvalidInput.newError("table %s is node-local, so it has no change feed", table.Name)
		default:
			named = append(named, table)
		}
	}
	return func(changed feed.TableName) bool {
		return history.CanReadPast(catalog, changed.ID, changed.Database, changed.Name, canSelect) && (named == nil || slices.ContainsFunc(named, func(table *schema.Table) bool {
			return strings.EqualFold(table.DatabaseName, changed.Database) && strings.EqualFold(table.Name, changed.Name)
		}))
	}, nil
}
