# Leaving a site's own hosts to that site

The figures for this decision are being collected. `OwnHosts` describes the design.
