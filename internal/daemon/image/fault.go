package image

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"

	"oras.land/oras-go/v2/errdef"
	"oras.land/oras-go/v2/registry/remote/auth"
	"oras.land/oras-go/v2/registry/remote/errcode"
)

// Fault is why an image cannot be had. Its text names nothing, so anybody may be shown it.
type Fault string //nolint:errname // it is a cause first, and an error so that it can be wrapped

// The faults. Only [ErrUnreachable] may pass by itself.
const (
	ErrNotAllowed  Fault = "the node may not pull from the image's registry"
	ErrMissing     Fault = "the registry has no such image"
	ErrRefused     Fault = "the registry refuses the user this image"
	ErrUnreachable Fault = "the image's registry does not answer"
	ErrUntrusted   Fault = "the node has no trusted connection to the image's registry"
	ErrDamaged     Fault = "the image is damaged"
	ErrForeign     Fault = "the image is for another architecture or system"
	ErrTooLarge    Fault = "the image does not fit in the node's cache"
	ErrUnstored    Fault = "the node cannot store the image"
)

func (f Fault) Error() string { return string(f) }

// MayBeLocal reports whether a fault can lie with one node's network, trust or disk, so that another node may get the image.
func (f Fault) MayBeLocal() bool {
	return f == ErrUnreachable || f == ErrUntrusted || f == ErrTooLarge || f == ErrUnstored
}

// FaultOf returns the fault that an error of this package stands for.
func FaultOf(err error) Fault {
	if fault, named := errors.AsType[Fault](err); named {
		return fault
	}
	return ErrUnstored
}

// registryFault sorts the error of a call to a registry, or of reading its answer.
func registryFault(err error) Fault {
	status, denied := 0, false
	if answer, answered := errors.AsType[*errcode.ErrorResponse](err); answered {
		status = answer.StatusCode
		denied = slices.ContainsFunc(answer.Errors, func(e errcode.Error) bool {
			return e.Code == errcode.ErrorCodeDenied || e.Code == errcode.ErrorCodeUnauthorized
		})
	}
	_, unanswered := errors.AsType[unansweredError](err)
	_, network := errors.AsType[net.Error](err)
	_, unverified := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case unverified, errors.Is(err, http.ErrSchemeMismatch):
		return ErrUntrusted
	case errors.Is(err, errdef.ErrNotFound): // the registry's own 404, and not that of a gateway before its token service
		return ErrMissing
	case errors.Is(err, auth.ErrBasicCredentialNotFound), status == http.StatusUnauthorized, status == http.StatusForbidden, denied && status == http.StatusBadRequest:
		return ErrRefused
	case status != 0, network, unanswered, errors.Is(err, io.ErrUnexpectedEOF):
		return ErrUnreachable
	}
	return ErrDamaged
}
