package service

import (
	"testing"

	manager "github.com/kardianos/service"
	"github.com/stretchr/testify/require"
)

func TestSystemdUnitKeepsEachArgumentLiteral(t *testing.T) {
	const directory = `/home/ann/100% "$x" {{y}}`
	unit := Definition{Name: "meshdb-a", Executable: "/opt/mesh db", Arguments: []string{"serve", "--data=" + directory, "a\nUser=root"}, Directory: directory, User: "ann"}.formatSystemdUnit()
	require.Contains(t, unit, "\n"+`ExecStart=":/opt/mesh db" "serve" "--data=/home/ann/100%% \"$x\" {""{""y}}" "a\nUser=root"`+"\n")
	require.Contains(t, unit, "\n"+`ReadWritePaths="/home/ann/100%% \"$x\" {""{""y}}"`+"\n")
}

func TestNameOfAnotherProgramIsRefused(t *testing.T) {
	_, err := openService(&manager.Config{Name: "meshdb/../other"})
	require.ErrorContains(t, err, "service name")
}
