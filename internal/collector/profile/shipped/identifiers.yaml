# Numbers that name something, under any maker's name. Another one is no better or worse. A key that begins with *_ fits only the end of a name.
version: 1
metrics:
  "*_{id,ids,identifier,uuid,serial,serial_number,version,revision,vlan,vlanid,asn,imei,imsi,iccid,oui,mac_address,ip_address,ssid,bssid,channelid,sessionid}":
    {ignore: true}
  # These name a state.
  "*_{status,state}_id": {measures: code}
