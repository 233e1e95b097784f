package wire

// A read with DescribeFileHeader set to "true" gets FileDescriptionHeader: the JSON that a listing has for the version
// that is read, in base64.
const (
	DescribeFileHeader    = "X-Describe-File"
	FileDescriptionHeader = "X-File-Description"
)
