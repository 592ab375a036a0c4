package api

import "context"

// getCallerName returns the name of the request's token, which is empty for an unnamed one.
func getCallerName(context.Context) string { return "" }
