package api

// authorizer returns an error unless the authenticated caller may use a route.
type authorizer func(*call) error

func allowAccount(*call) error { return nil }

func allowAdministrator(c *call) error {
	if !c.account.IsAdministrator {
		return classForbidden.newError("account %s needs ALL PRIVILEGES ON *.* for this request", c.account.Name)
	}
	return nil
}

func (s *Server) allowReader(c *call) error { return allowAdministrator(c) }

func (s *Server) allowCaller(string) authorizer { return allowAdministrator }
