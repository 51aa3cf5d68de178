"""Upgrades a site of an earlier release on real processes, by the steps of the changelog."""
