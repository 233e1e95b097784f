package core

// GetDomain returns the widest failure domain of m: its site in a cluster with sites, and otherwise its zone. Voters and
// blobs are placed so that they survive the loss of one domain.
func (m Member) GetDomain() string {
	if m.Site != "" {
		return m.Site
	}
	return m.Zone
}

// SharesZone reports whether m and other are in one zone. Different sites may use the same names for their zones.
func (m *Member) SharesZone(other *Member) bool { return m.Zone == other.Zone && m.Site == other.Site }

// Distance orders the members by how far they are from one.
type Distance int

// The values of Distance.
const (
	SameZone Distance = iota
	SameSite
	OtherSite
)

// GetDistance returns the narrowest failure domain above the host that m and other share.
func (m *Member) GetDistance(other *Member) Distance {
	switch {
	case m.Site != other.Site:
		return OtherSite
	case m.Zone != other.Zone:
		return SameSite
	}
	return SameZone
}
