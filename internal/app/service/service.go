// Package service registers a node with the system's service manager: systemd, launchd, or that of Windows.
package service

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	manager "github.com/kardianos/service"
)

// Definition describes a service that starts with the machine, and again after a failure. Its paths are absolute.
type Definition struct {
	Name       string   `json:"name"`
	Executable string   `json:"executable"`
	Arguments  []string `json:"arguments"`
	Directory  string   `json:"data"`
	// User is the result of GetOwner for Directory.
	User string `json:"user,omitempty"`
}

// namePattern keeps a name from selecting the service of another program.
var namePattern = regexp.MustCompile(`^meshdb(-[a-z0-9-]{1,50})?$`)

func openService(config *manager.Config) (manager.Service, error) {
	if !namePattern.MatchString(config.Name) {
		return nil, fmt.Errorf(`the service name %q is neither "meshdb" nor "meshdb-" with up to 50 lowercase letters, digits and dashes`, config.Name)
	} else if !slices.Contains([]string{"linux-systemd", "darwin-launchd", "windows-service"}, manager.Platform()) {
		return nil, errors.New("this machine does not run systemd; let its init system start `meshdb serve`")
	}
	return manager.New(nil, config)
}

// Install registers and starts a service.
func Install(definition Definition) error {
	registered, err := openService(&manager.Config{
		Name: definition.Name, DisplayName: definition.Name, Description: "meshdb node",
		Executable: definition.Executable, Arguments: definition.Arguments, UserName: definition.User,
		Option: manager.KeyValue{
			"SystemdScript": definition.formatSystemdUnit(),
			"RunAtLoad":     true, "LogDirectory": definition.Directory, // launchd opens the log as User, who cannot write to /var/log
			"OnFailure": "restart", "OnFailureDelayDuration": "2s", // Windows
		},
	})
	if err != nil {
		return err
	} else if _, err := registered.Status(); !errors.Is(err, manager.ErrNotInstalled) {
		return errors.Join(fmt.Errorf("a service named %s exists; uninstall it, or choose another --name", definition.Name), err)
	} else if err := registered.Install(); err != nil {
		return fmt.Errorf("install the service %s, which needs an administrator of this machine: %w", definition.Name, err)
	}
	return registered.Start()
}

// Uninstall stops and removes a service. Its data directory stays.
func Uninstall(name string) error {
	registered, err := openService(&manager.Config{Name: name})
	if err != nil {
		return err
	}
	switch status, err := registered.Status(); {
	case errors.Is(err, manager.ErrNotInstalled):
		return fmt.Errorf("no service is named %s", name)
	case status == manager.StatusRunning:
		if err := registered.Stop(); err != nil {
			return fmt.Errorf("stop the service %s: %w", name, err)
		}
	}
	return registered.Uninstall()
}
