// Package manual holds no code, only the tests that keep the manual whole:
// its links lead somewhere, its index lists every page, and it says what to do for each alert.
package manual
