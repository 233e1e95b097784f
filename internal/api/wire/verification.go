package wire

// VerifyDuplicatesHeader has the hosts hash the stored copies of a duplicate before its save is acknowledged, unless its
// value is "false".
const VerifyDuplicatesHeader = "X-Verify-Duplicates"
