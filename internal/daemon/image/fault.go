package image

import (
	"errors"
	"io"
	"net"
	"net/http"

	"oras.land/oras-go/v2/errdef"
	"oras.land/oras-go/v2/registry/remote/auth"
	"oras.land/oras-go/v2/registry/remote/errcode"
)

// Fault is why an image cannot be had. Its text names nothing, so anybody may be shown it.
type Fault string //nolint:errname // it is a cause first, and an error so that it can be wrapped

// The faults. Only [Unreachable] may pass by itself.
const (
	NotAllowed  Fault = "the node may not pull from the image's registry"
	Missing     Fault = "the registry has no such image"
	Refused     Fault = "the registry refuses the user this image"
	Unreachable Fault = "the image's registry does not answer"
	Damaged     Fault = "the image is damaged"
	Foreign     Fault = "the image is for another architecture or system"
	TooLarge    Fault = "the image does not fit in the node's cache"
	Unstored    Fault = "the node cannot store the image"
)

func (f Fault) Error() string { return string(f) }

// FaultOf returns the fault that an error of this package stands for.
func FaultOf(err error) Fault {
	if fault, named := errors.AsType[Fault](err); named {
		return fault
	}
	return Unstored
}

// registryFault sorts the error of a call to a registry, or of reading its answer.
func registryFault(err error) Fault {
	status := 0
	if answer, answered := errors.AsType[*errcode.ErrorResponse](err); answered {
		status = answer.StatusCode
	}
	_, network := errors.AsType[net.Error](err)
	switch {
	case errors.Is(err, errdef.ErrNotFound), status == http.StatusNotFound:
		return Missing
	case errors.Is(err, auth.ErrBasicCredentialNotFound), status == http.StatusUnauthorized, status == http.StatusForbidden:
		return Refused
	case status != 0, network, errors.Is(err, io.ErrUnexpectedEOF):
		return Unreachable
	}
	return Damaged
}
