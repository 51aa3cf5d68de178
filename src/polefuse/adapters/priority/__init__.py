"""Bus priority over NTCIP 1211. Doubt fails towards no request."""
