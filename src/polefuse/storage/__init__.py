"""A replica's files: the vote log, the history segments and the requests that access them."""
