"""A site's map: approaches, lanes, stop lines, crosswalks, detector zones and ignored areas."""
