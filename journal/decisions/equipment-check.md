# Checking the equipment path against the devices' records

**Problem.** Earlier loads judged the fleet by its own API. A wrong switch shows only at a device, so an independent model checked the path from an
order to a breaker on real processes, by what the devices recorded.
