# Leaving a site's own hosts to that site

## The problem

We ran the hunt's plans on the real engine for hundreds of full-size, masked sites, without a network. "Sources by the number of hosts that they tried" looked cheap at 12 sites, and had a hint.
But one scanner tries 4,096 hosts at every site, and all of its rows meet at one reducer. At 470 sites that reducer took in 5.1 million rows, and the number grows with the pact.

## The choice

A pseudonym belongs to one site. So each site can count its own hosts, and finish any group, window or join that has one among its keys. The plan proves that no pseudonym is at two sites. `OwnHosts` has the details.
