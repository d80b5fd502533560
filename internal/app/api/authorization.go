package api

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/app/node"
	"meshdb/internal/sql/engine"
)

// authorizer returns an error unless the authenticated caller may use a route.
type authorizer func(*call) error

func allowAccount(*call) error { return nil }

func allowAdministrator(c *call) error {
	if !c.account.IsAdministrator {
		return classForbidden.newError("account %s needs SUPER ON *.* for this request", c.account.Name)
	}
	return nil
}

// allowReader requires SELECT on every database that has or had a table, because a commit can hold rows of any.
// As in SQL, each database of a branch has its own grants.
func (s *Server) allowReader(c *call) error {
	return s.allowReaderOf(c, cmp.Or(c.request.PathValue("name"), c.readParameters().getText("branch")))
}

// allowNodeReader is allowReader for a request that reads the node, whatever its parameters.
func (s *Server) allowNodeReader(c *call) error { return s.allowReaderOf(c, "") }

// allowReaderOf is allowReader for branchName, which is empty for main.
func (s *Server) allowReaderOf(c *call, branchName string) error {
	if c.privileges.HasPrivilege(sql.PrivilegeType_Select, "", "") {
		return nil
	}
	source, release, err := s.acquireStore(branchName)
	if err != nil {
		return err
	}
	defer release()
	if database := c.privileges.FindDatabaseWithout(sql.PrivilegeType_Select, source); database != "" {
		return classForbidden.newError("account %s needs SELECT ON `%s`.* to read history and conflicts", c.account.Name, database)
	}
	return nil
}

// allowCaller requires what a CALL of the procedure with the same effect does.
func allowCaller(procedure string) authorizer {
	return func(c *call) error {
		if !c.privileges.CanCall(node.DefaultDatabase, procedure) {
			return classForbidden.newError("account %s needs EXECUTE ON PROCEDURE %s.%s", c.account.Name, node.DefaultDatabase, procedure)
		}
		return engine.CheckWritable()
	}
}
