"""The model bundles that a node or a site directory holds."""
