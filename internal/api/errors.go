package api

// Error is the content of every 4xx and 5xx response.
type Error struct {
	// Status is the HTTP status.
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

type errorResponse struct {
	Error *Error `json:"error"`
}
