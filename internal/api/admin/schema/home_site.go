package schema

// HomeSite names the site that has the leaders of the paths under Prefix.
type HomeSite struct {
	Prefix string `json:"prefix"`
	Site   string `json:"site"`
}

// HomeSiteList is the response to GET /v1/homes.
type HomeSiteList struct {
	Homes []HomeSite `json:"homes"`
}
