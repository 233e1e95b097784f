package wire

// AbsentChildrenHeader lists the digests, separated by commas, that a restored index may reference although its
// repository lacks them.
const AbsentChildrenHeader = "X-Restore-Absent"

// ReferrerMarkHeader restores the referrer mark of a manifest, as a listing of images has reported it.
const ReferrerMarkHeader = "X-Restore-Referrer-Mark"
