// Package knownbug marks the tests of open bugs as expected to fail.
package knownbug

import "testing"

// Expect ends a test that has run the steps of an open bug. violation describes how the result differs from the
// correct one. If it is nil, the test fails, so that the mark and the known issue are removed with the fix.
func Expect(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the known bug no longer shows: assert the correct result, and remove it from docs/reference/known-issues.md")
	}
	t.Skipf("expected failure: %v", violation)
}
