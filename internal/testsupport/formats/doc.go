// Package formats has only tests. They compare every stored and sent encoding with the golden file of
// the current disk format or peer protocol, so that none changes without its version.
//
// "make golden" rewrites the files of unreleased versions. The file of a released version is frozen,
// except that a Go identifier in it follows a rename.
package formats
