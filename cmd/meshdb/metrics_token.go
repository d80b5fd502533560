package main

import (
	"net/http"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
)

func newMetricsTokenCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:     "metrics-token --data DIR",
		Short:   "Print a token that can only read /metrics",
		Long:    "Print a token that can only read /metrics of this node. It is valid until DIR/token changes.",
		Example: "  meshdb metrics-token --data north > /etc/prometheus/meshdb.token",
	}, func(i *invocation) error {
		return callAPI(i, "", http.MethodGet, "/metrics-token", nil, func(result api.MetricsToken) { i.printLine("%s", result.Token) })
	})
}
