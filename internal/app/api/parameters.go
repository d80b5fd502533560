package api

import (
	"strconv"
	"time"

	"meshdb/internal/history"
)

// parameters reads a request's query string, and keeps the errors of malformed values.
type parameters struct {
	call *call
	err  error
}

func (c *call) readParameters() *parameters { return &parameters{call: c} }

func (p *parameters) getText(name string) string { return p.call.request.URL.Query().Get(name) }

func parseParameter[Value any](p *parameters, name, expected string, parse func(string) (Value, error)) (value Value) {
	if text := p.getText(name); text != "" {
		var err error
		if value, err = parse(text); err != nil {
			p.err = classInvalidInput.newError("parameter %s is %.40q, which is not %s", name, text, expected)
		}
	}
	return value
}

func (p *parameters) getCount(name string) int {
	return int(parseParameter(p, name, "a number of zero or more", func(text string) (uint64, error) {
		return strconv.ParseUint(text, 10, 31)
	}))
}

func (p *parameters) getBoolean(name string) bool {
	return parseParameter(p, name, "true or false", strconv.ParseBool)
}

func (p *parameters) getTime(name string) time.Time {
	return parseParameter(p, name, "an RFC 3339 time", func(text string) (time.Time, error) { return time.Parse(time.RFC3339, text) })
}

// getLimit returns the parameter limit, where 0 means none, or a default that keeps a response small.
func (p *parameters) getLimit() int {
	if p.getText("limit") == "" {
		return defaultLimit
	}
	return p.getCount("limit")
}

func (p *parameters) getPage() history.Page {
	return history.Page{Offset: p.getCount("offset"), Limit: p.getLimit()}
}

func (p *parameters) getChangeFilter() history.ChangeFilter {
	return history.ChangeFilter{Table: p.getText("table"), Page: p.getPage()}
}

func (p *parameters) getTarget() Target {
	return Target{Database: p.getText("database"), Branch: p.getText("branch")}
}
