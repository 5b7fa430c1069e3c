# Numbers that name something, under any maker's name. Another one is no better or worse. A key that begins with *_ fits only the end of a name.
version: 1
metrics:
  "*_{id,ids,identifier,uuid,serial,serial_number,version,revision,vlan,vlanid,asn,imei,imsi,iccid,oui,mac_address,ip_address,ssid,bssid,channelid,sessionid}":
    {ignore: true}
  # These name a state.
  "*_{status,state}_id": {measures: code}
  # These tell of a line's last outage, so each new one changes them for good. To use a reason, give it `measures: cause` in the config.
  "*last_{down,offline,outage,disconnect,dereg}_{duration,time,reason,cause}*": {ignore: true}
  "*{dereg,deregister,deregistration,offline,disconnect}_{reason,cause}*": {ignore: true}
