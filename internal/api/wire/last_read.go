package wire

// KeepLastReadHeader with the value "true" keeps a read from extending the life of a file or an image.
const KeepLastReadHeader = "X-Keep-Last-Read"
