package features

import (
	"fmt"
	"net/http"
)

// measurePasswordChanges times a change on the laptop, first of a new account and then of one with many earlier changes.
func (s *suite) measurePasswordChanges() error {
	const rowsPerEarlierChange = 1000
	changeCount := 0
	getPassword := func() string { return fmt.Sprint("password-", changeCount) }
	changePassword := func() error {
		request := map[string]string{"account": "locum", "current_password": getPassword()}
		changeCount++
		request["new_password"] = getPassword()
		return s.laptop.GetClient().Call(s.ctx, http.MethodPost, "/password", request, nil)
	}
	logInToServer := func() error {
		return s.post("/login", map[string]string{"account": "locum", "password": getPassword()}, nil)()
	}
	err := runSteps(s.execute(s.server, "CREATE USER locum IDENTIFIED BY '"+getPassword()+"'"), s.syncLaptop, func() error {
		return s.measureRequest(&Result{Name: "first_password"}, changePassword, s.syncLaptop, logInToServer)
	})
	for err == nil && changeCount < s.bulkRowCount/rowsPerEarlierChange {
		err = changePassword()
	}
	if err != nil {
		return err
	}
	return s.measureRequest(&Result{Name: "later_password", Count: int64(changeCount)}, changePassword, s.syncLaptop, logInToServer)
}
