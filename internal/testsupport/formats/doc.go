// Package formats checks that the released cluster version stays frozen, and that each later change is behind the gate.
//
// Its tests compare every stored and sent encoding with the golden files. "make golden" rewrites those of the
// unreleased version. The files of a released version are frozen, except that a Go identifier in them follows a rename.
package formats
