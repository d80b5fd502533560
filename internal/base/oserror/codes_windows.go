package oserror

import "golang.org/x/sys/windows"

var (
	mediaErrors = []error{
		windows.ERROR_CRC, windows.ERROR_IO_DEVICE, windows.ERROR_SECTOR_NOT_FOUND, windows.ERROR_READ_FAULT, windows.ERROR_DEVICE_HARDWARE_ERROR,
	}
	resourceErrors = []error{
		windows.ERROR_TOO_MANY_OPEN_FILES, windows.ERROR_NOT_ENOUGH_MEMORY, windows.ERROR_OUTOFMEMORY, windows.ERROR_NO_SYSTEM_RESOURCES,
	}
	resetErrors = []error{windows.WSAECONNRESET, windows.WSAECONNABORTED}
)
