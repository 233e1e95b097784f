package wire

// AbsentChildrenHeader lists the digests, separated by commas, that a restored index may reference although its
// repository lacks them.
const AbsentChildrenHeader = "X-Restore-Absent"
