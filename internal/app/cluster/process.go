package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
)

// ServeOptions configures one run of a node.
type ServeOptions struct {
	// Peers are the sync addresses that the node dials.
	Peers []string
	// Advertise makes the node publish its sync address.
	Advertise bool
	// CPUs, if not empty, pins the process to these cores. It needs Linux's taskset.
	CPUs []int
	// Flags are added to the serve command.
	Flags []string
	// Wrapper, if not empty, precedes the serve command. It must run that command in its own process, as exec does.
	Wrapper []string
}

// process is one run of the serve command.
type process struct {
	command *exec.Cmd
	input   io.Closer // closing it asks for a clean shutdown
	exited  chan struct{}
	exitErr error // valid once exited is closed
}

// Start launches the node and waits until it accepts SQL.
func (n *Node) Start(ctx context.Context, options ServeOptions) error {
	if err := n.Launch(options); err != nil {
		return err
	}
	return n.WaitUntilHealthy(ctx)
}

// Launch starts the node's process without waiting for it to listen.
func (n *Node) Launch(options ServeOptions) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil {
		return fmt.Errorf("node %s was started and not stopped", n.Name)
	}
	log, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := n.buildServeCommand(options)
	command.Stdout, command.Stderr = log, log
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	started := &process{command: command, input: input, exited: make(chan struct{})}
	go func() {
		started.exitErr = command.Wait()
		close(started.exited)
	}()
	n.process, n.serveOptions = started, options
	return nil
}

// PinCommand returns a command line that runs arguments on cores, or on any core if cores is empty.
func PinCommand(cores []int, arguments []string) []string {
	if len(cores) == 0 {
		return arguments
	}
	names := make([]string, len(cores))
	for index, core := range cores {
		names[index] = strconv.Itoa(core)
	}
	return append([]string{"taskset", "--cpu-list", strings.Join(names, ",")}, arguments...)
}

func (n *Node) buildServeCommand(options ServeOptions) *exec.Cmd {
	arguments := []string{n.Binary, "serve", "--exit-on-stdin-close",
		"--sql-listen", n.SQLAddress, "--http-listen", n.HTTPAddress, "--sync-listen", n.SyncAddress}
	for _, address := range options.Peers {
		arguments = append(arguments, "--peer", address)
	}
	if options.Advertise {
		arguments = append(arguments, "--advertise", n.SyncAddress)
	}
	arguments = PinCommand(options.CPUs, slices.Concat(options.Wrapper, arguments, n.ListDirectoryFlags(), options.Flags))
	command := exec.Command(arguments[0], arguments[1:]...)
	command.SysProcAttr = getProcessGroupAttributes()
	return command
}

// WaitUntilHealthy waits until the launched node accepts SQL. It fails as soon as the process exits.
func (n *Node) WaitUntilHealthy(ctx context.Context) error {
	running, err := n.getProcess()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-running.exited:
			cancel(fmt.Errorf("node %s exited: %s", n.Name, n.readLogTail()))
		case <-ctx.Done():
		}
	}()
	client := n.GetClient()
	return WaitUntil(ctx, func() error { return client.CheckHealth(ctx) })
}

// Stop shuts the node down cleanly, or kills it when ctx ends. It fails unless the process exits with status
// 0, and does nothing if the node is stopped.
func (n *Node) Stop(ctx context.Context) error {
	running := n.takeProcess()
	if running == nil {
		return nil
	}
	running.input.Close()
	defer context.AfterFunc(ctx, func() { _ = running.command.Process.Kill() })()
	<-running.exited
	if running.exitErr != nil {
		return fmt.Errorf("node %s: %w: %s", n.Name, running.exitErr, n.readLogTail())
	}
	return nil
}

// Kill ends the node's process at once, as a crash does, and waits for it. It does nothing if the node is stopped.
func (n *Node) Kill() error {
	running := n.takeProcess()
	if running == nil {
		return nil
	}
	if err := running.command.Process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	<-running.exited
	return nil
}

// Restart stops the node if it is running, and starts it with the options of its last run.
func (n *Node) Restart(ctx context.Context) error {
	if err := n.Stop(ctx); err != nil {
		return err
	}
	n.mutex.Lock()
	options := n.serveOptions
	n.mutex.Unlock()
	return n.Start(ctx, options)
}

// Pause freezes the node's process with its connections open. Resume it before Stop. Windows cannot pause.
func (n *Node) Pause() error { return n.setPaused(true) }

// Resume continues a paused process.
func (n *Node) Resume() error { return n.setPaused(false) }

func (n *Node) setPaused(isPaused bool) error {
	running, err := n.getProcess()
	if err != nil {
		return err
	}
	return setProcessPaused(running.command.Process, isPaused)
}

// GetProcessID returns the ID of the node's process, or 0 if the node is stopped or has exited.
func (n *Node) GetProcessID() int {
	running, err := n.getProcess()
	if err != nil {
		return 0
	}
	select {
	case <-running.exited:
		return 0
	default:
		return running.command.Process.Pid
	}
}

func (n *Node) getProcess() (*process, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return nil, fmt.Errorf("node %s is stopped", n.Name)
	}
	return n.process, nil
}

func (n *Node) takeProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	running := n.process
	n.process = nil
	return running
}

// readLogTail returns the end of the node's log, for an error message.
func (n *Node) readLogTail() string {
	const maxTailBytes = 4000
	log, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(log[max(0, len(log)-maxTailBytes):]))
}
