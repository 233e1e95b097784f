// Package access is the layer between the front ends and the coordinator. It authenticates, admits, traces and
// authorizes, and knows no protocol.
//
// A front end holds only a Gate. It gets a Session for each request, and every method of that checks the token.
//
// Invariants:
//   - A Session exists only for a verified token, whose request has been admitted.
//   - A Session reaches a hidden path only after OpenState has authorized its owner.
//   - Stored content gets a new path only from its bytes, a proof of possession, a readable link or the link grant.
package access
