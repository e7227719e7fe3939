//! Lists of tags as people and other programs write them.

use std::fs;

use crate::records::{CONFIRMED, command, settle};
use crate::site::{Output, Site, traffic};

fn read(site: &Site, sheet: &str, options: &str) -> Output {
    fs::write(site.path("tags.csv"), sheet).unwrap();
    site.qgate(&format!("tags tags.csv{options}"))
}

#[test]
fn each_way_to_give_a_scale_or_a_place_is_read_rightly() {
    let site = Site::new();
    for (sheet, tag) in [
        ("address,divisor\nt,oven,4,10", "holding 4: t, uint16 × 0.1"),
        ("address,gain\nt,oven,4,0.1", "holding 4: t, uint16 × 0.1"),
        (
            "address,raw low,raw high,scaled low,scaled high\nt,oven,4,800,4000,0,1600",
            "holding 4: t, uint16 × 0.5 -400",
        ),
        ("address,type,byte order\nt,oven,4,real,CDAB", "holding 4-5: t, float32 (low word first)"),
        ("address,negate\nt,oven,4.0,1.0", "holding 4: t, uint16 × -1"),
        ("address from 1\nt,oven,41", "holding 40: t, uint16"),
        ("address\nt,oven,400041", "holding 40: t, uint16"),
        ("address,table\nt,oven,30001,4x", "holding 30001: t, uint16"),
        ("wire address\nt,oven,40001", "holding 40001: t, uint16"),
        ("address,function\nt,oven,002Ah,FC04/FC06", "holding 42: t, uint16"),
        ("reference,function\nt,oven,16385,\"FC=01,05\"", "coil 16384: t, bool"),
        ("reference\nt,oven,016385", "coil 16384: t, bool"),
        ("address,# swap,scan rate,empty\nt,oven,4,yes,100,", "holding 4: t, uint16"),
    ] {
        let output = read(&site, &format!("name,controller,{sheet}"), "").expect(0, "");
        assert_eq!((output.out, output.err), (format!("*/oven {tag}\n"), String::new()));
    }
}

#[test]
fn a_list_that_could_be_misread_is_refused_with_the_line_and_the_cure() {
    let site = Site::new();
    for (sheet, complaint) in [
        ("address\nt,oven,40001", "line 1: an address such as 40001 can mean two things"),
        ("address\nt,oven,30001", "30001 can mean two things"),
        ("address,type\nt,oven,00008,bool", "00008 can mean two things"),
        ("register\nt,oven,41", "from 0 or from 1"),
        ("address,scale\nt,oven,1,\"1,000\"", "line 2: \"1,000\" could have a decimal or"),
        ("address,scale\nt,oven,1,0,1", "line 2: the row has more fields than the header"),
        ("address,unit\nt,oven,1,3", "title a column of unit ids"),
        ("address,type\nt,oven,1,real\nu,oven,2,int", "line 3: line 2 already has a tag at"),
        ("address,register\nt,oven,1,2", "both give the address"),
        ("reference\nt,oven,40000", "not a reference"),
        ("address,Gain\nt,oven,1,10", "whether \"Gain\" multiplies or divides"),
        ("address,Transform\nt,oven,1,scale(0.1)", "mean: \"Transform\""),
        ("address,Default scale\nt,oven,1,10", "mean: \"Default scale\""),
        ("address,\nt,oven,1,0.1", "mean: column 4"),
        ("address,raw high,scaled high\nt,oven,1,4000,10", "a range needs"),
        ("address,scale,divisor\nt,oven,1,2,10", "several columns give a scale"),
        ("address,type,byte order\nt,oven,1,real,low first", "not a word order"),
        ("reference,offset\nt,oven,40041,40\nu,oven,40043,42", "seems to repeat the addresses"),
        ("address,Data Type\nt,oven,1,DINT", "line 2: the list gives no word order"),
        ("address,Min,Max\nt,oven,1,220,150", "line 2: its Min is above its Max"),
        ("address,Range\nt,oven,1,0-9", "like limits: \"Range\""),
        ("address,High value,Low limit\nt,oven,1,9,0", "limits: \"High value\", \"Low limit\""),
    ] {
        read(&site, &format!("name,controller,{sheet}"), "").expect(2, complaint);
    }
}

#[test]
fn all_of_a_lists_mistakes_are_named_at_once() {
    let rows = String::from_iter((0..20).map(|n| format!("t{n},{n},10,x\n")));
    let output = read(&Site::new(), &format!("Name,Address,Gain,Mask\n{rows}u,far,1,x"), "");
    let output = output
        .expect(2, "line 1: no column names the controller")
        .expect(2, "line 1: qgate doesn't know what these columns mean: \"Mask\"")
        .expect(2, "lines 2, 3, 4, 5, 6, 7, 8, 9 and 12 more: makers differ")
        .expect(2, "line 22: \"far\" is not an address");
    assert_eq!(output.err.lines().count(), 4);
}

#[test]
fn rows_that_can_have_no_tag_are_skipped_and_listed() {
    let sheet = "Name,Controller,Reference,Type,Length\n\
                 Identity\n\
                 serial number,oven,40001,string,6\n\
                 reserved,oven,40020-40029,uint16,\n\
                 alarm,oven,40030.0,bool,\n\
                 recipe,oven,40031,int,8\n\
                 start request,oven,16385,bool,\n\
                 speed,oven,40041,USHORT,1\n";
    let output = read(&Site::new(), sheet, "").expect(0, "");
    assert_eq!(output.out, "*/oven holding 40: speed, uint16\n");
    let lines = output.err.lines().map(|line| line.split(':').next().unwrap().to_owned());
    assert!(lines.eq((2..=7).map(|n| format!("skipped tags.csv, line {n}"))), "{output:?}");
}

#[test]
fn exports_of_single_devices_are_converted_and_joined() {
    const KEPWARE: &str = "Tag Name,Address,Data Type,Respect Data Type,Client Access,Scan Rate,\
        Scaling,Raw Low,Raw High,Scaled Low,Scaled High,Scaled Data Type,Clamp Low,Clamp High,\
        Eng Units,Description,Negate Value\r\n\
        \"level\",\"400041\",Word,1,R/W,100,Linear,0,1000,0,1125,Double,0,0,\"mm\",\"\",0\r\n\
        \"draft\",\"400042\",Short,1,R/W,100,Linear,0,100,0,10,Double,0,0,\"Pa\",\"\",1\r\n\
        \"pump\",\"000008\",Boolean,1,R/W,100,,,,,,,,,,\"\",\r\n";
    const MAP: &str = "Signal;Register;Type;Gain;Unit;Firmware\nlimit;41;U16;10;A;2.1\n";
    let site = Site::new();
    read(&site, KEPWARE, "").expect(2, "--controller");
    let first = read(&site, KEPWARE, " --controller tank --cell paint --csv").expect(0, "");
    let options = " --controller drive --column Signal=name --column register=address_from_1 \
                   --column Gain=divisor --column Firmware=# --csv";
    let second = read(&site, MAP, options).expect(0, "");
    let joined = "*/drive holding 40: limit, uint16 × 0.1, A\n\
                  paint/tank coil 7: pump, bool\n\
                  paint/tank holding 40: level, uint16 × 1.125, mm\n\
                  paint/tank holding 41: draft, int16 × -0.1, Pa\n";
    assert_eq!(read(&site, &(first.out + &second.out), "").expect(0, "").out, joined);
}

#[test]
fn another_programs_32_bit_values_need_their_word_order() {
    let mut bodies = traffic(0);
    let pdu = [16, 0, 40, 0, 4, 8, 0x80, 0, 0x43, 0x36, 1, 0xf4, 0, 0];
    settle(&mut bodies, command("oven", 0, &pdu), CONFIRMED);
    let site = Site::honest(&["a"], &bodies);
    for titles in ["Tag Name,Address,Data Type", "Name,Address,Type"] {
        let sheet = format!("{titles}\nheat,400041,Float\nbatch,400043,Long\n");
        let refusal = read(&site, &sheet, " --controller oven --csv");
        assert_eq!(refusal.expect(2, "lines 2, 3: the list gives no word order").out, "");
        let own = read(
            &site,
            &sheet,
            " --controller oven --word-order low-first --type Long=int32 --csv",
        );
        fs::write(site.path("own.csv"), own.expect(0, "").out).unwrap();
        site.qgate("log a --tags own.csv").expect(0, "heat 182.5, batch 500\n");
    }
    read(&site, "Name,Controller,Address,Type\nheat,oven,40,float32", "").expect(0, "high word");
}

#[test]
fn init_checks_the_list_against_the_plant() {
    let site = Site::new();
    let plant = fs::read_to_string(site.path("plant")).unwrap();
    fs::write(site.path("plant"), format!("tags = 'tags.csv'\n{plant}")).unwrap();
    read(&site, "name,controller,address\nspeed,Oven,1\nspeed,oven1,1", "");
    let output = site.qgate("init plant").expect(0, "names */oven1, and the plant has no such");
    assert!(!output.err.contains("Oven"), "{output:?}");
    read(&site, "name,controller,address,swap\nspeed,oven,1,yes", "");
    site.qgate("init plant").expect(2, "\"swap\"");
}

#[test]
fn a_skipped_row_still_takes_the_place_of_a_more_general_tag() {
    let mut bodies = traffic(0);
    settle(&mut bodies, command("oven", 0, &[6, 0, 40, 0, 3]), CONFIRMED);
    let site = Site::honest(&["a"], &bodies);
    let is_named =
        |words: &str| site.qgate(&format!("log {words}")).expect(0, "").out.contains("heat");
    for (row, is_there) in [
        ("paint,,40,uint32,BADC", false),
        (",1,37,float64,", false),
        ("paint,,35-44,,", false),
        ("paint,,40.3,bool,", false),
        ("paint,,41,uint32,BADC", true),
        ("wash,,40,uint32,BADC", true),
        (",,40.3,bool,", true),
        (",1,39,BCD,", true),
        (",1,39,LBCD,", false),
    ] {
        let header = "name,controller,cell,unit id,wire address,type,word order";
        let sheet = format!("{header}\nheat,oven,,,40,,\nspeed,oven,{row}\n");
        fs::write(site.path("own.csv"), read(&site, &sheet, " --csv").expect(0, "").out).unwrap();
        let places = ["a --tags tags.csv", "a --tags own.csv"];
        assert_eq!(places.map(is_named), [is_there; 2], "{row}");
        assert_eq!(site.qgate("log a --tags tags.csv --tag heat").code == 0, is_there, "{row}");
    }
}

#[test]
fn registers_of_32_bits_are_not_read_as_halves_or_as_16() {
    let mut bodies = traffic(0);
    let pdu = [16, 19, 137, 0, 4, 16, 0, 0, 0, 3, 0, 0, 0, 7, 0, 0, 255, 255, 0, 0, 0, 9];
    settle(&mut bodies, command("oven", 0, &pdu), CONFIRMED);
    let site = Site::honest(&["a"], &bodies);
    let rows = "size,oven,5001,uint32\ntrim,oven,5003,int16\ncount,oven,5004,uint16";
    read(&site, &format!("name,controller,wire address,type\n{rows}"), "").expect(0, "");
    site.qgate("log a --tags tags.csv").expect(0, "holding 5001-5003 = 3 7 65535, count 9\n");
}

#[test]
fn a_tag_stays_in_the_units_in_which_no_skipped_row_hides_it() {
    let mut bodies = traffic(0);
    for unit in [1, 2] {
        let write = qgate_chain::Write { unit, ..command("oven", 0, &[6, 0, 40, 0, 3]) };
        settle(&mut bodies, write, CONFIRMED);
    }
    let site = Site::honest(&["a"], &bodies);
    let sheet = "name,controller,unit id,wire address,type\nheat,oven,,40,\ncount,oven,2,40,BCD\n";
    read(&site, sheet, "").expect(0, "");
    let lines = site.qgate("log a --tags tags.csv --format jsonl").json();
    assert!(lines.iter().map(|line| line["tags"][0]["name"].as_str()).eq([Some("heat"), None]));
}

#[test]
fn no_row_is_lost_to_sorting_or_joining() {
    const HEADER: &str = "Name,Controller,Address,Type,Max\n";
    const BAKE: &str = "Bake,oven,40,int16,220\n";
    const FAN: &str = "fan,fan,3,uint16,50\n";
    let (site, european) = (Site::new(), |text: &str| text.replace(',', ";"));
    for (parts, complaint) in [
        ([BAKE, HEADER, FAN, ""], "line 1: it stands above the header; move"),
        ([&european(HEADER), &european(BAKE), HEADER, FAN], "lines 1, 2: its fields are separated"),
        ([HEADER, FAN, &european(BAKE), ""], "line 3: its fields are separated"),
        ([&HEADER.replace("Max", "Scale"), FAN, HEADER, BAKE], "line 3: it is a second header"),
    ] {
        read(&site, &parts.concat(), "").expect(2, complaint);
    }
    let titled = ["Hall 1\n# Saved,by Excel,2027\n", HEADER, BAKE, HEADER, FAN].concat();
    read(&site, &titled, "").expect(0, "skipped tags.csv, lines 1, 2").expect(0, "limit ..220");
}

#[test]
fn what_makers_mean_differently_is_refused_until_an_option_settles_it() {
    let site = Site::new();
    for (sheet, complaint, option, tag) in [
        (
            "Tag,Address\nt,4001",
            "in several ways",
            "--column Address=address_from_1",
            "holding 4000",
        ),
        (
            "Tag,Reference,Divisor,Min value,Max value\nt,40001,10,200,800",
            "--limits",
            "--limits stored",
            "limit 20..80",
        ),
        (
            "Tag,Reference,Type,Scale,Max\nt,40001,s16,-0.1,800",
            "--limits",
            "--limits stored",
            "limit -80..",
        ),
        ("Tag,Reference,Min,Max\nt,40001,0,0", "0 to 0", "--column Max=#", "t, uint16"),
        ("Tag,Reference,Type\nt,40001,UINT", "\"UINT\"", "--type UINT=uint32", "holding 0-1"),
        ("Tag,Reference,Type\nt,40001,Long", "\"Long\"", "--type long=int64", "holding 0-3"),
        (
            "Tag,Reference,Offset\nt,41203,3",
            "count registers",
            "--column Offset=value_offset",
            "+3",
        ),
        (
            "Tag,Reference,Enum\nt,40001,0: Off 1: Heat",
            "several states",
            "--column Enum=#",
            "t, uint16",
        ),
        (
            "Tag,Reference,Type,Word order\nt,40001,string[8],AB",
            "string[8]",
            "--type string[8]=string(16)",
            "holding 0-7",
        ),
        (
            "Tag,Reference,Type,Byte order\nt,40001,FLOAT32,AB",
            "one register",
            "--type FLOAT32=uint16",
            "holding 0:",
        ),
    ] {
        let options = " --controller oven --word-order high-first";
        read(&site, sheet, options).expect(2, complaint);
        read(&site, sheet, &format!("{options} {option}")).expect(0, tag);
    }
}
