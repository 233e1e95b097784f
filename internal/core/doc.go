// Package core defines the identifiers, records and errors that every layer shares.
package core

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false
