package service

import (
	"context"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/svc"
	"golang.org/x/sys/windows/svc/eventlog"
)

// eventID is in the range that eventlog.InstallAsEventCreate has a message format for.
const eventID = 1

// GetOwner returns "", which stands for LocalSystem. That account can open any directory, and needs no password.
func GetOwner(string) (string, error) { return "", nil }

// Run calls serve. In a process that the service manager has started, a stop request ends ctx, and log is the event log.
func Run(ctx context.Context, serve func(ctx context.Context, log io.Writer) error) error {
	err := svc.Run("", handler(serve)) // a process with one service needs no name
	if errors.Is(err, windows.ERROR_FAILED_SERVICE_CONTROLLER_CONNECT) {
		return serve(ctx, os.Stderr)
	}
	return err
}

type handler func(ctx context.Context, log io.Writer) error

// Execute implements svc.Handler. arguments[0] is the name of the service.
func (serve handler) Execute(arguments []string, requests <-chan svc.ChangeRequest, statuses chan<- svc.Status) (bool, uint32) {
	log, err := eventlog.Open(arguments[0])
	if err != nil {
		return true, 1
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- serve(ctx, eventWriter{log}) }()
	statuses <- svc.Status{State: svc.Running, Accepts: svc.AcceptStop | svc.AcceptShutdown}
	for {
		select {
		case request := <-requests:
			if request.Cmd == svc.Stop || request.Cmd == svc.Shutdown {
				cancel()
				statuses <- svc.Status{State: svc.StopPending}
			}
		case err := <-result:
			if err != nil {
				_ = log.Error(eventID, err.Error())
			}
			if ctx.Err() == nil {
				os.Exit(1) // the manager restarts only a service that ends without reporting it
			}
			return false, 0
		}
	}
}

type eventWriter struct{ log *eventlog.Log }

func (w eventWriter) Write(line []byte) (int, error) {
	return len(line), w.log.Info(eventID, string(line))
}
