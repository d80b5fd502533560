package fileidentity

import (
	"os"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

func readInodeAndBirthTime(file *os.File) (inode uint64, birthTime int64, err error) {
	var information windows.ByHandleFileInformation
	err = windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &information)
	return uint64(information.FileIndexHigh)<<32 | uint64(information.FileIndexLow), information.CreationTime.Nanoseconds(), err
}

// readMachineID returns an empty string if the registry does not have the ID.
func readMachineID() string {
	key, err := registry.OpenKey(registry.LOCAL_MACHINE, `SOFTWARE\Microsoft\Cryptography`, registry.QUERY_VALUE|registry.WOW64_64KEY)
	if err != nil {
		return ""
	}
	defer key.Close()
	id, _, _ := key.GetStringValue("MachineGuid")
	return id
}
