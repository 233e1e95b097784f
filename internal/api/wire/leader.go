package wire

// LeaderHeader holds the URL of the node that leads the path of the request.
const LeaderHeader = "X-Leader"
