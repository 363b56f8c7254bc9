// Package vectors pins the encodings that the Go code shares with the TypeScript SDK. Its test fails
// if sdk/testdata/vectors.json is out of date. This command regenerates the file:
//
//	go test ./internal/testing/vectors -update
package vectors
