package wire

// HeartbeatHeader asks for an interim response with status 102 at an interval, such as "5s", until the final one. With
// "0s", it asks for one at once. It is hop-by-hop, and counts only if it is the value of "Connection": an HTTP proxy
// may take an interim response for the final one, and replaces that header.
const HeartbeatHeader = "X-Heartbeat-Interval"
