package api

import (
	"cmp"
	"context"
	"fmt"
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
		page, err := readView(s, query, func(view *store.View) (feed.Page, error) {
			superseded = view.GetSuperseded()
			return c.readChangePage(view, request, strings.Join(c.request.URL.Query()["tables"], ","))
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

// readChangePage reads the changes of the tables in the comma-separated names or, without any, of all that the caller can read.
func (c *call) readChangePage(view *store.View, request feed.Request, names string) (feed.Page, error) {
	catalog := view.GetCatalog()
	named, err := c.findFeedTables(catalog, names)
	if err != nil {
		return feed.Page{}, err
	}
	if named == nil {
		request.GrantsDigest = c.privileges.DigestSelectGrants()
	}
	// Omitting the changes of a table that the caller could copy would leave that copy stale, so they expire the cursor.
	var withheldErr error
	request.IsSelected = func(changed feed.TableName) bool {
		isRequested := c.canSelect(changed.Database, changed.Name) && (named == nil || slices.ContainsFunc(named, func(table *schema.Table) bool {
			return strings.EqualFold(table.DatabaseName, changed.Database) && strings.EqualFold(table.Name, changed.Name)
		}))
		if isRequested && !history.CanReadPast(catalog, changed.ID, changed.Database, changed.Name, c.canSelect) {
			withheldErr = fmt.Errorf("%w: table `%s`.`%s` was renamed, and account %s lacks SELECT on its present name",
				feed.ErrCursorExpired, changed.Database, changed.Name, c.account.Name)
		}
		return isRequested && withheldErr == nil
	}
	page, err := feed.ReadPage(c.getContext(), view, request)
	if named == nil && request.GrantsDigest != c.privileges.DigestSelectGrants() { // they changed during the read
		return c.readChangePage(view, request, names)
	} else if err = cmp.Or(err, withheldErr); err != nil {
		return feed.Page{}, err
	}
	return page, nil
}

func (c *call) canSelect(database, table string) bool {
	return c.privileges.HasPrivilege(sql.PrivilegeType_Select, database, table)
}

// findFeedTables returns the tables in the comma-separated names. Each must be replicated, and readable by the caller.
func (c *call) findFeedTables(catalog *schema.Catalog, names string) (named []*schema.Table, _ error) {
	for name := range strings.FieldsFuncSeq(names, func(separator rune) bool { return separator == ',' }) {
		switch table, err := history.FindTable(catalog, strings.TrimSpace(name)); {
		case err != nil:
			return nil, err
		case !c.canSelect(table.DatabaseName, table.Name):
			return nil, classForbidden.newError("account %s needs SELECT ON `%s`.`%s` to read its changes", c.account.Name, table.DatabaseName, table.Name)
		case table.IsLocal:
			return nil, classInvalidInput.newError("table %s is node-local, so it has no change feed", table.Name)
		default:
			named = append(named, table)
		}
	}
	return named, nil
}
