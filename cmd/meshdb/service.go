package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meshdb/internal/app/node"
	"meshdb/internal/app/server"
	"meshdb/internal/app/service"
	"meshdb/internal/storage/keyring"
)

func newServiceCommand() *cobra.Command {
	command := &cobra.Command{Use: "service", Short: "Run a node whenever this machine is on", Args: acceptArguments(0, 0), RunE: func(command *cobra.Command, _ []string) error {
		return addUsageHint(command, errors.New("expected install or uninstall"))
	}}
	name := command.PersistentFlags().String("name", "meshdb", "the service's `NAME`: meshdb, or meshdb-SUFFIX for a further node")
	command.AddCommand(newServiceInstallCommand(name), newCommand(&cobra.Command{
		Use:     "uninstall",
		Short:   "Stop and remove the service, and keep its data",
		Example: "  sudo meshdb service uninstall",
	}, func(i *invocation) error {
		if err := service.Uninstall(*name); err != nil {
			return err
		}
		return i.printResult(map[string]string{"name": *name}, func() { i.printLine("Removed the service %s. Its data directory is unchanged.", *name) })
	}))
	return command
}

func newServiceInstallCommand(name *string) *cobra.Command {
	forwardedFlags := newServeCommand().Flags()
	command := newCommand(&cobra.Command{
		Use:   "install --data DIR",
		Short: "Install and start a service that serves a node",
		Long: `Install and start a service of systemd, launchd or Windows that runs "meshdb serve" with these flags.
It starts with the machine and after a failure, as the owner of DIR, or on Windows as LocalSystem.
It runs this executable from its present path. The command needs an administrator of the machine.`,
		Example: "  sudo meshdb service install --data laptop --peer north.example:7470",
	}, func(i *invocation) error {
		definition, err := defineService(*name, forwardedFlags)
		if err != nil {
			return err
		}
		if err := service.Install(definition); err != nil {
			return err
		} else if err := server.WaitUntilServed(i.ctx, definition.Directory); err != nil {
			return fmt.Errorf("the service %s is installed, but %w; its log says whether it is failing or migrating the store", *name, err)
		}
		return i.printResult(definition, func() { i.printLine("The service %s serves %s.", *name, definition.Directory) })
	})
	command.Flags().SortFlags = false
	command.Flags().AddFlagSet(forwardedFlags) // except --json, which the command has itself
	return command
}

// defineService returns a service that runs `meshdb serve` with those of flags that are set.
func defineService(name string, flags *pflag.FlagSet) (definition service.Definition, err error) {
	definition = service.Definition{Name: name, Arguments: []string{"serve"}}
	for _, flag := range listChangedFlags(flags) {
		values := []string{flag.Value.String()}
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			values = list.GetSlice()
		} else if isPathFlag(flag) {
			if values[0], err = filepath.Abs(values[0]); err != nil {
				return definition, err
			}
			_ = flag.Value.Set(values[0]) // a string flag takes any value
		}
		for _, value := range values {
			definition.Arguments = append(definition.Arguments, "--"+flag.Name+"="+value)
		}
	}
	if path := flags.Lookup("config").Value.String(); path != "" {
		if err := applyConfigFile(flags, path); err != nil {
			return definition, fmt.Errorf("--config %s: %w", path, err)
		}
	}
	for _, flag := range listChangedFlags(flags) {
		if isPathFlag(flag) && !filepath.IsAbs(flag.Value.String()) {
			return definition, fmt.Errorf("--config has the relative path %q for %s; a service needs an absolute one", flag.Value, flag.Name)
		}
	}
	if definition.Directory = flags.Lookup("data").Value.String(); definition.Directory == "" {
		return definition, errMissingDirectory
	} else if err := errors.Join(node.CheckDirectory(definition.Directory), server.CheckNotServed(definition.Directory)); err != nil {
		return definition, err
	} else if err := addServiceKey(&definition, flags); err != nil {
		return definition, err
	} else if definition.User, err = service.GetOwner(definition.Directory); err != nil {
		return definition, err
	}
	definition.Executable, err = os.Executable()
	return definition, err
}

// addServiceKey fails unless the service can open its directory. A service has no terminal, key store or inherited environment.
func addServiceKey(definition *service.Definition, flags *pflag.FlagSet) error {
	keyFile := getKeyFile(flags)
	source, err := node.CheckAccess(definition.Directory, &keyring.Credentials{KeyFile: keyFile})
	if source != "" && keyFile == "" {
		return fmt.Errorf("%s is encrypted, and a service can use neither a terminal nor a user's key store; add --key-file PATH", definition.Directory)
	} else if source == "" || err != nil || flags.Changed(keyFileFlag) {
		return err
	}
	keyFile, err = filepath.Abs(keyFile)
	definition.Arguments = append(definition.Arguments, "--"+keyFileFlag+"="+keyFile)
	return err
}

// listChangedFlags differs from flags.Visit, which misses the flags that were parsed through another set.
func listChangedFlags(flags *pflag.FlagSet) (changed []*pflag.Flag) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			changed = append(changed, flag)
		}
	})
	return changed
}

func isPathFlag(flag *pflag.Flag) bool {
	placeholder, _ := pflag.UnquoteUsage(flag)
	return flag.Value.String() != "" && slices.Contains([]string{"DIR", "FILE", "PATH"}, placeholder)
}
