package features

import (
	"errors"
	"path/filepath"
	"time"

	"meshdb/internal/app/api"
)

// measureEncryption encrypts the stopped laptop, and changes its key. The recovery key opens it for that.
func (s *suite) measureEncryption() error {
	var recovery api.RecoveryKey
	recoveryPath := filepath.Join(s.directory, "recovery.key")
	err := s.measureRequest(&Result{Name: "recovery-key"}, s.runCommand(&recovery, "key", "set-recovery", recoveryPath), s.syncLaptop)
	if err != nil {
		return err
	}
	if err := s.measureStoppedLaptop("encrypt", recovery, "encrypt", "--key-file", s.laptop.GetKeyPath()); err != nil {
		return err
	}
	return s.measureStoppedLaptop("key-change", recovery, "key", "change", "--key-file", recoveryPath, "--new-key-file", s.laptop.GetKeyPath())
}

func (s *suite) measureStoppedLaptop(name string, recovery api.RecoveryKey, arguments ...string) error {
	if err := s.laptop.Stop(s.ctx); err != nil {
		return err
	}
	start := time.Now()
	_, err := s.nodes.RunCommand(s.ctx, nil, append(arguments, "--data", s.laptop.Directory)...)
	result := Result{Name: name, Seconds: time.Since(start).Seconds()}
	if err := errors.Join(err, s.laptop.Restart(s.ctx)); err != nil {
		return err
	}
	status, err := s.laptop.GetClient().GetStatus(s.ctx)
	if err := errors.Join(err, checkEqual("the laptop's recovery key", status.RecoveryKey, recovery.PublicKey), s.checkDigests(s.laptop.Node)()); err != nil {
		return err
	}
	result.Count = status.RowCount
	return s.report(result)
}
