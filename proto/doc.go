// Package proto holds the API's schema. Its generated code is in
// [splay/api/splayv1]; run go generate after changing it.
package proto

//go:generate go tool -modfile=../tools/buf.mod buf lint
//go:generate go tool -modfile=../tools/buf.mod buf format -w
//go:generate go tool -modfile=../tools/buf.mod buf generate
//go:generate go run ../tools/apitypes ../internal/daemon/dashboard/api.d.ts ../python/splay/api.py
